# Datagrams and ticks for the lanes

Status: built. Sending and receiving 1 kB of lane values costs 15 to 20 µs among co-hosted agents on a quiet machine, against a roofline of 3 to 6 µs. On a busy one it costs 35 µs, and 84 µs in the stream.

## Problem

A full town cost 30 to 185 CPU seconds, at 290 to 450 µs a frame. In the study's profile the lanes had 28%, attempts and streams 16%, the network and HTTP 18%,
the store 6%, the runner 5% and the injected delay 5%. Three quarters of the frames held only lane values, which replace the previous ones. Each still had a
sequence number, a place in a retransmission list, an acknowledgement, an update of the link's overlay, and a share of a full `Agent.step`.

[An earlier entry](frames.md) had rejected unacknowledged delivery, because the stream was 5% of a profile. That counted only `stream.py`. The cost was
in everything that a frame *may* carry, and that the core therefore checks for each one.

## Decision

| Part | Rule |
| --- | --- |
| Message | `Datagram` has the attempt's number, the sender's incarnation, a sequence number and the items. It is encoded once for all receivers, and decoded by each. |
| Order | The receiver keeps one (incarnation, sequence) for each peer, and drops what is older. So the state is bounded by the peers of the attempt. |
| Sender's queue | There is none. Without a connection, or behind 256 KiB that the socket has refused, a datagram is dropped. A circuit counts the backlog of its relay's connection. |
| Receiver's queue | The runner holds up to 64 until the next tick, and then passes them on, also during a commit. The search keeps one item for each region and sender. |
| Tick | `Agent.run_ticks` runs only the searches' ticks. It writes nothing. |
| Fallback | If a tick yields anything but datagrams, the search keeps its whole output and the driver steps at once. A new disclosed channel is therefore durable before its datagram leaves. A what-if always steps, because its budget is charged there. |

The fallback is what keeps the path small: the search need not know in advance which ticks are simple, and the core has no second copy of any rule.

## Each change

`python -m benchmarks.frames --operators 400`: 22 neighbours each, 1,024 bytes, 45,000 frames a second, three processes on a busy shared machine. The search does
no work. One or two runs each, so differences under 10% may be noise.

| Change | µs for each frame | Kept |
| --- | --- | --- |
| A reliable frame (`--reliable`), which saturates the processes | 84 | |
| A datagram, passed to the search on arrival, and ticks without a step | 48, 47 | Yes |
| Datagrams wait in the runner, and are decoded together at the tick | 42.5 | Yes. On arrival, each fetched about 20 objects of a cold agent. |
| The injected delay builds no closure and looks a flow up once, and the mesh saves a call | 35, 38 | Yes. It affects mostly test clusters. |

On three towns of 213 operators in all, with two processes, the first version took 261 CPU seconds for 1.57 million messages, or 167 µs each with the search. The previous commit
had no verdict after 150 s and 295 CPU seconds. That is one run each. With the new arrays of the lanes and four processes, it was 134 µs. The profile then gave datagrams 18%, which is 24 µs,
the regions with their lanes 47%, counting 8%, and ordinary frames and steps most of the rest.

## Roofline, and what remains

Encoding, encrypting, decrypting and decoding that datagram take 6.5 to 7 µs in a warm loop on the same machine. Of the 35 µs, decoding and checking take 6, the
calls down to the search 6, the injected delay 5, routing and framing 9, and TLS with the sockets 6. No function has over 3 µs.

On a quiet machine with other processors, six runs of the same command took 14.8, 16.2, 17.0, 17.7, 17.7 and 19.7 µs, with the injected delay. That meets the aim of 15 to 20 µs.

**An agent alone in its process pays for a write and a read for each datagram.** With 24 processes on four cores, a datagram cost 279 µs and a reliable frame 333.
Six processes share each core's caches there, so that overstates a machine of one's own. Three quarters of it were TLS records, system calls and wake-ups. Such an agent sends
220 datagrams a second, which is under 6% of a core. It gains the same 50 µs, but they are a smaller share.

## Not built

| Option | Reason |
| --- | --- |
| One envelope, or one decoding, for all co-hosted receivers | An agent alone on its machine gains nothing. |
| Delaying writes so that more datagrams share one | The same, and it adds latency. An overloaded process already shares its writes, and in an idle one the CPU is not the limit. |
| UDP or QUIC | It needs a second path through relays and address translation, and its own encryption. It would save the 1% of datagrams that wait behind a TCP retransmission. |
| A slot for each (sender, receiver, region) in a congested connection | The next tick sends newer values anyway, and the search repeats them in each wave. |
| OpenSSL without pyOpenSSL's wrappers | It needs private attributes of that library, for about a tenth of a lone agent's cost. |
