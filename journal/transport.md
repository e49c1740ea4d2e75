# Transport and the agent's runtime

**Problem.** The same code must run one agent per process with 3,000 TLS connections, and 700 agents per process for
tests. Neither a hub's traffic nor a co-hosted agent's search may hold up control messages and clients.

All figures are from a shared 32-core virtual machine (Python 3.11, uvloop 0.24, OpenSSL 3.0.19 unless stated). Other jobs
kept it busy, so each figure gives the load average. At a load of 50, CPU times are up to twice those at 20.

## Connections

- **`ssl.MemoryBIO` on a plain transport.** The measurements made before this project gave 53,000 small frames a second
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

The run of 74 s used 60 CPU seconds, far more than its handshakes, and its logs were not kept. My guess is a cliff: after
4 s the waiting neighbours report the hub as offline, after 30 s they ask for a new attempt, and each attempt costs the hub
3,000 offers. The benchmark now reports the number of attempts. The next step is not to count a peer as unreachable while
it has accepted the TCP connection and the directory says that it is online.

## Footprint

`python -m benchmarks.footprint`. An agent alone took 62.3 MiB, of which 57.5 were imports: aiohttp 11, cryptography 10,
python-sat 7. Importing python-sat on first use brought it to 58.1 MiB, because most agents never need the SAT
solver. One that does exceeds 60. A co-hosted agent adds 0.26 MiB, and an idle agent with four neighbours uses 0.056% of a core.
