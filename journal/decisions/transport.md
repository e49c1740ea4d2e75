# Transport and the agent's runtime

**Problem.** The same code must run one agent per process with 3,000 TLS connections, and 700 agents per process for
tests. Neither a hub's traffic nor a co-hosted agent's search may hold up control messages and clients.

All figures are from a shared 32-core virtual machine (Python 3.11, uvloop 0.24, OpenSSL 3.0.19 unless stated). Other jobs
kept it busy, so each figure gives the load average. At a load of 50, CPU times are up to twice those at 20.

## Connections

- **TLS over memory buffers on a plain transport**, first with `ssl.MemoryBIO` and now with pyOpenSSL (see "The handshake"). The measurements made before this project gave 53,000 small frames a second
  against 27,000 with uvloop's TLS. It also lets handshakes run in time slices.
- **A frame per message, a write per event loop iteration.** A malformed message is then dropped alone.
- **The directory authenticates senders.** A host proves its operators' keys once, to the coordinator. Signatures between
  hosts would have cost 20,000 verifications per host. The price is a directory lookup on first contact, which now starts
  during the handshake, and that revocation needs the coordinator.
- **Heartbeats count ticks of one shared timer**, so a stalled local event loop times nobody out. An idle peer connection
  is pinged after 20 s, and one with unanswered frames after 2 s.
- **Injected delay is drawn at the receiver**, per pair of agents. At the sender it would have split batches.

Two bugs were in dialling:

1. uvloop closes the transport of a cancelled `create_connection` without calling `connection_lost`. The dead connection
   raised an exception in the shared handshake queue, and that process never finished a handshake again. It hit 2 of 640
   processes on real machines, and no local test. `connect` now cleans up, and the queue survives any one connection.
2. When two hosts dialled at once, each cancelled its own dial on accepting the other's, which closed both connections
   (1 of 40 forced crossings). Now only the host with the lower id cancels a handshake in progress. In 10 of 40 forced
   crossings a first message is lost with the closed connection, and is retransmitted at once.

## Interpreter settings

Cold solve, medium workload, 2,000 agents on 3 processes, reference WAN, load 46 to 98. Wall times were 3.1 to 4.3 s in no
order, so only CPU time says anything:

| Setting | User CPU s |
| --- | --- |
| defaults | 8.7 (one run) |
| GC threshold 10,000 alone | 7.5, 6.4 |
| switch interval 1 ms alone (for commits: see storage.md) | 7.9, 7.7 |
| **both, and `gc.freeze` after start-up** | 6.8, 6.4 |

The freeze alone was not measured. The higher threshold costs a hub young collections of 25 to 45 ms, and a few of 125 ms.
A threshold of 3,000 shortened the latter to 50 ms without improving the hub's API latency, and took 6.0 and 7.3 CPU
seconds against 5.7 and 5.8, so it was reverted.

At 20,000 agents on 30 processes (load 47, before these settings) a cold solve took 8.0 and 8.6 s, a nightly run 2.5 s and
start-up 50 s. Of an agent process's samples on the event loop, about 45% were in the core and the search, 25% in uvloop
itself or waiting for the GIL, and 12% in TLS. The process that held the largest hub used no more CPU time than the others
(4.0 against 3.9 s), so hubs got no priority in the run queue.

## Hub overload

`python -m benchmarks.hub`: one pinned hub with 50 cells and 3,000 neighbours, each with its own key and connection, which
offer 50,000 messages a second. Every nogood is new to the hub, and most bring a new literal to subscribe to. Staleness
runs from when a message was due until the hub acknowledged the step that consumed it.

| Attempt | Nogoods | Load | Frames/s consumed | Staleness p99 s | Largest inbox | Latest-epoch read p99 s |
| --- | --- | --- | --- | --- | --- | --- |
| window of 64 frames per link | 10% | 31 | 13,700 | 32.8 | 100,000, and 90,574 dropped | 0.65 |
| window of 8, pacing, time-sliced writes | 10% | 30 | 3,100 | 13.9 | 27,566 | 1.05 |
| and at most 24 KiB per step (OpenSSL 3.5) | 1% | 21 | 5,000 | 0.92 | 1,433 | 0.30 |
| and time-sliced heartbeats | 1% | 53 | 5,100 | 1.15 | 841 | 0.41 |
| the same for 60 s | 1% | 15 | 4,700 | 0.97 | 284 | 0.31 |
| the same at 150,000 messages a second, for 8 s | 1% | 15 | 5,900 | 1.00 | 691 | 0.31 |
| and writes in slices of 3 ms instead of 10, for 60 s | 1% | 49 | 4,700 | 0.99 | 512 | 0.27 |
| and an eviction threshold that grows with the contacts, for 30 s | 1% | 27 | 4,900 | 0.85 | 790 | 0.21 |

The hub stayed under 240 MiB with pacing. Its API missed the target of 100 ms at p99: a read by epoch number, which needs no
registry, took 133, 128 and 106 ms in the 60 s, 60 s and 30 s runs. The stalls are evictions (steps of 70 to 130 ms, and a
frame to every contact), garbage collections, and the benchmark's own `/metrics` requests.

The first design assumed that a window per link is backpressure. It is not at a hub: 64 frames times 3,000 links is 14 s of
work, and values coalesce only once the window is full. No faster receive path fixes that, because one small TLS read per
message at 50,000 a second takes a whole core by itself. The senders have to coalesce.

- A window of 2 to 4 alone would need an acknowledgement for every second frame, and a write costs as much as a read.
- A fixed rate per link, from the hub's degree, would slow a hard search on the few links that matter.
- **Pacing**: an agent that receives over 2,000 frames in a second tells its peers, in the frames that it sends anyway,
  to keep an interval of (active peers / 4,000) seconds. With 3,000 active peers that is 0.75 s, and it is the staleness.
  The window of 8 bounds the backlog until they know.

Nogoods do not coalesce, so they set the saturation rate: the hub stores and evicts them and sends subscriptions. With 10%
nogoods (load 18), staleness at p99 was 0.91 s at 10,000 messages a second, 2.2 s at 20,000, 4.0 s at 30,000 and 13.7 s at
50,000. So it keeps up with about 1,500 new nogoods a second, and nothing was dropped. A cold solve of the medium workload
has one nogood per 1,000 messages. In that run one link's samples went unacknowledged until the end. I did not find out
why. The benchmark's neighbours had no retransmission then, and it did not recur.

## Hub restart

The benchmark requests a cold solve as soon as the hub is back, so its vote needs all 3,000 connections. The hub answers
its API after 0.7 s. The rest is handshakes:

| OpenSSL | CPU ms per handshake and side, alone | Restart until the vote, s (load) |
| --- | --- | --- |
| 3.0.19 | 3.1 to 4.3 | 17.6 (15), 23.2 (18), 20.4 (31), 20.2 (30), 28.9 (53) |
| 3.5.9, same Python, through `LD_LIBRARY_PATH` | 0.7 to 0.8 | 9.9 (21), 10.9 (64), 12.0 (40) |

I guessed that OpenSSL 3.0 is slow because it appends the authority's certificate to the chain, which the peer then parses.
Sending the leaf alone took 3.6 ms against 3.2, so no. Dials that a message waits for have their own slots.

The hub and a neighbour can dial each other, which repeated up to 30% of the handshakes. The hub now delays its dials while
many handshakes wait. That left 3 to 9% repeated, and up to 809 abandoned halfway, but no gain showed through the noise:
25.7 (27), 27 (63), 24.5 (37) and **74 s** (49) with handshake slices of 3 ms, and 27.9 s (35) with the final 20 ms.

### The handshake

My first explanation, slow certificate decoding in OpenSSL 3.0, was mostly wrong. `perf` put 60% of a handshake in
`EC_POINT_mul` and 10% in the decoder. The machine's `openssl.cnf` lists P-384 first, for which OpenSSL 3.0 has only generic
code, and for newer versions it lists X25519MLKEM768 first. That was the factor of five. In memory, load 20:

| Library | Key exchange | Client ms | Server ms |
| --- | --- | --- | --- |
| `ssl`, OpenSSL 3.0.19 | P-384 | 4.6 to 6.5 | 4.3 to 6.2 |
| the same with `set_ecdh_curve` | P-256 | 1.6 | 1.4 |
| the same | X25519 | 1.5 | 1.4 |
| pyOpenSSL, OpenSSL 4.1.1 | X25519MLKEM768 | 1.8 | 1.2 |
| **and without tickets or the authority's certificate in the chain** | X25519MLKEM768 | 1.5 | 0.95 |

`set_ecdh_curve("X25519")` is one line, but it replaces a stronger group that the machine's owner prefers, and on a newer
OpenSSL it would turn the post-quantum exchange off. pyOpenSSL is as fast with a stronger exchange, on any system. It costs:

- 5 µs for a small write and 8 µs for a read, against 2 µs each.
- About 3 MiB of resident memory, most of it the library's code.
- It reads `openssl.cnf` from a path of its own. On this machine that loads the same list of groups, but elsewhere a system's
  policy needs `OPENSSL_CONF`. docs/agent.md says so.
- It checks no host name. `TlsSession` compares the coordinator's name before the client's certificate leaves.

Resumption was not tried again: it repeats the key exchange, and a restarted hub would need its ticket keys on disk.

### Duplicate dials

| Change | Load | Until the vote, s | Hub CPU s | Handshakes, and abandoned ones |
| --- | --- | --- | --- | --- |
| ae2b2c0 | 19 | 20.3 | 20.1 | 3,308, 379 |
| pyOpenSSL | 24 | 10.9 | 9.8 | 4,328, 564 |
| and dials wait during a burst of accepted peers | 18 to 29 | 6.2 to 8.6 (five runs) | 5.5 to 6.2 | 3,004 to 3,039, 0 |
| 7aaa781, idle machine | | 5.3, 5.8, 6.0 | 4.4 to 5.1 | 3,022 to 3,084, 0 |

Faster handshakes defeated the first rule, because the queue that it watched stayed short. The rule now counts authenticated
peers that arrived in the last half second, so a stranger cannot delay dials either. The third row includes the new garbage
collection policy.

### The run of 74 s

Its logs were not kept, but the behaviour reproduces. With a busy loop on the hub's core, ae2b2c0 took 48.8 s and **six
attempts**. A neighbour whose handshake waits for 4 s counts the hub as offline, and 30 s later asks for a new attempt. From the code:
a neighbour that joins that attempt unconnected fixes the hub's values, and asks for yet another when the hub's first frame arrives. Each
attempt costs the hub 3,000 offers, which slows the remaining handshakes. So a restart that passes 34 s gets much worse.

With the same busy loop, 6ed771a took 11.6 s and one attempt. The threshold remains, at about six times the normal duration. I did
not exempt peers that have accepted the TCP connection, because a proxy or a paused process does so too, and they must count as offline.

## First contact

Additions had a p50 of 0.71 s with a process per agent on 500 machines, against 0.55 s co-hosted. The guess was that they wait
for handshakes. **They do not**: an addition names only cells that are already shared, so its connections exist.
`python -m benchmarks.first_contact`, 120 operators, reference WAN, one run each:

| Processes | Additions: dials, p50 s | New neighbours: dials, p50 s |
| --- | --- | --- |
| 6 | 0, 0.55 | 0, 0.39 |
| one per agent, ae2b2c0 | 0, 0.54 | 40, 1.12 |
| one per agent, a new neighbour dialled at once | 0, 0.52 | 40, 0.89 |

4,000 processes on 200 machines had 0.54 s too (scale.md). So the 0.71 s belongs to that one run at 20,000, with its larger
hubs on shared cores, and its cause is not known.

For a new neighbour, the host with the higher id used to wait for the other to dial, until a message was queued. The other
knew nothing of it. Two further savings were not built:

- Sending frames right behind the client's last handshake message saves a round trip, but the receiver spends that
  round trip on its own directory lookup, which can only start once it has the certificate.
- Starting that lookup earlier needs the sender's name in the clear. Skipping it would accept a revoked member.

## Garbage collection and long iterations

Timing every collection and step showed that the hub's stalls were collections: young ones of 15 to 35 ms every second, and
of the middle generation, 130 to 150 ms. They freed next to nothing. 50,000 messages a second with 1% nogoods, one run each, with the
neighbours and the coordinator on three cores of a loaded machine:

| Change | Seconds | Read by number p99 ms | Latest epoch p99 ms | Staleness p99, worst s |
| --- | --- | --- | --- | --- |
| ae2b2c0 | 30 | 67 | 219 | 0.97, 1.31 |
| pyOpenSSL | 30 | 142 | 256 | 1.19, 1.68 |
| and survivors frozen, threshold 2,000 | 40 | 40 | 166 | 0.88, 1.33 |
| the same, where a full collection ran at three times the start-up heap | 30 | 459 | 641 | 1.00, 1.53 |
| a fixed allowance instead, reads in time slices, and fewer commits (step-cost.md) | 30 | 47 | 137 | 0.81, 0.98 |
| and a sync that does not wait for search rows | 60 | 52 | 139 | 1.27, 2.21 |
| 7aaa781, idle machine, worst of three | 60 | 35 | 88 | 0.75, 1.29 |

The full collection took 520 ms and freed 323 objects, and co-hosted solves hit the same rule. The time slices for reads were not
measured alone. Sending the sync at once cut the time from a read to its sync from 46 to 8-24 ms at p99. On three cores the
coordinator's answer then dominates, at 20 to 500 ms, because it competes with the neighbours. Each run of 60 s held one
eviction, a step of 220 ms and a commit of 130 ms.

With evictions spread over steps (1d4ae31, three shared cores) the longest step was 78 ms, and the slowest read 209 ms instead of 395.
That run's staleness was 1.08 s at p99 and 1.81 s at worst, and I did not separate the neighbours' own delay from it. With 10% nogoods,
staleness at p99 was 1.19 s at 30,000 messages a second, 1.66 s at 40,000 and 2.75 s at 50,000, where 14,000 frames waited. So the hub
saturates at 3,000 to 4,000 nogoods a second. Nothing was dropped, and it stayed under 360 MiB.

## Footprint

`python -m benchmarks.footprint`. An agent alone took 62.3 MiB, of which 57.5 were imports: aiohttp 11, cryptography 10,
python-sat 7. Importing python-sat on first use brought it to 58.1 MiB, because most agents never need the SAT
solver. One that does exceeds 60. A co-hosted agent adds 0.26 MiB, and an idle agent with four neighbours uses 0.056% of a core.

The benchmark now also makes the agent refute a contradiction, which loads the solver and the audit's checker:

| Change | MiB | With the solver, MiB |
| --- | --- | --- |
| ae2b2c0 | 58.2 | 63.3 |
| pyOpenSSL, and aiohttp imported with an empty `SSL_CERT_FILE` | 59.5 | 64.6 |
| aiohttp imported with `ssl` hidden, instead | 59.1 | 64.2 |
| **aiohttp's client not imported, instead** | 57.5 | 62.9 |
| and a stub for `ssl`, and `_hashlib` blocked | 53.0 | 58.4 |

The last row keeps the system's OpenSSL, which the agent no longer uses, out of the process. uvloop reads constants from `ssl` on
import, and my first stub crashed it, so any release of uvloop could stop the agent from starting. I did not keep it, and the
agent **misses 60 MiB once it has loaded the solver**. About 27 MiB of that is library code that all agents on a machine share, and it
depends on the page cache: a fresh installation showed 57.8 and 65.6 MiB. `malloc_trim` freed nothing.

An idle agent's CPU time is the cost of waking with cold caches, about 0.3 ms. It woke three times a second: for two timers and the
coordinator's ping. Merging the timers showed no gain through the noise. With the tick also following the ping, it used
0.058% of a core, beside 0.084% for ae2b2c0 at the same time.

Start-up until the API listens took 0.37 to 0.40 CPU seconds and now takes 0.29 to 0.35. Without compiled bytecode, as in an
editable installation under `PYTHONDONTWRITEBYTECODE`, add 0.12 s. No remaining import takes more than 8 ms by itself.

Importing python-sat's private `MainThread` class at start-up, to stop it from taking over SIGINT, cost no measurable memory. Blocking
the signal and waiting for it in a thread needs no private name.
