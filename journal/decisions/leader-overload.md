# 200,000 operators: the leader and the largest hub

The simulator could not show this size: it needs over half an hour of one core, and charges no time to an overloaded process.
So it ran on 113 machines with about 1,770 agents in one process each, ten coordinators and three etcd members, under the
reference WAN. The set-up is that of [scale.md](scale.md), and the raw figures are in `benchmarks/results/machines.jsonl`. Each run
exposed one failure that 20,000 operators had hidden. Each change was measured once, on top of the one before.

## 1. No leader kept its lease (8662113, loose)

Start-up took 100 s. The first leader lost its lease 17 s into the cold solve, the second after 52 s, and the third after 21 s.
Each new leader received a registration, a sync and a vote from every member, and failed in the same way.

The renewal ran on the leader's event loop. A request takes several iterations, and one that exceeds its 1 s timeout closes its
connection, so the next needs a handshake too.

| Option | Result |
| --- | --- |
| A longer lease | Not tried. It lengthens every failover, and only moves the limit. |
| **The etcd client on its own thread and event loop** | Chosen. One term lasted through every later run. |

A thread would renew the lease of a leader whose loop hangs, so it stops after 20 s without a sign from that loop. The same commit
gave the coordinator the agents' garbage collection policy; the two were not measured apart.

## 2. Congestion collapse (medium)

The leader now kept its lease, and answered no status request. It handles about 50,000 messages a second on these machines. Its
queue held a million messages, which is 20 s, and agents repeat an unanswered sync and vote after 2 s. In 75 s it dropped 1.3
million.

| Option | Result |
| --- | --- |
| Longer retry intervals | Not tried. The right interval depends on the member count, and loss would cost more at every size. |
| Coalescing at the leader | Not tried. Decoding alone was a fifth of its time. |
| **A window of eight batches for each replica, which keeps only an operator's newest message of each type** | Chosen. Status requests took 2 to 4 s throughout, and 99% of the votes were in after 50 s. |

An idle leader's window never fills, so additions see no change. The protocol already tolerates loss, which is all that
coalescing is.

## 3. The largest hub never caught up (medium)

The hub has 20,508 neighbours. Its inbox stayed at 92,000 frames, it dropped 83,000 more, and it reported a peer as unreachable
379 times. A step takes 256 frames, and every step also ran a breakout tick, because a tick lasts longer than its interval.

An agent whose driver has more frames now only receives, for up to 0.1 ms for each neighbour. The inbox then stayed near 12,000,
nothing was dropped, no peer was unreachable, and the solve ended.

## Results at 36e880b

One run each, on the same machines, verified.

| | Loose, 20,000 | Loose, 200,000 | Medium, 20,000 | Medium, 200,000 |
| --- | ---: | ---: | ---: | ---: |
| Cold solve, s | 4.2 | 49 | 4.4 | 316 |
| Messages for each agent | 12.0 | 15.3 | 14.3 | 287 |
| CPU ms for each agent | 5.5 | 8.5 | 6.4 | 72 |
| Nightly run, s | 1.8 | 22 | 2.0 | 42 |

**Wrong guess: that medium fails above 20,000 because a trigger is absolute.** With local search off, 60,000 operators take 17
simulated seconds and 48 messages an agent, where 20,000 took 2.8 s and 23. The generator lets a hub's degree grow while its cells
stay at 50, so the largest hub has about 60 neighbours for each cell at 20,000, and 400 at 200,000. The larger network is a harder problem, and not
only a larger one. It took three inference phases, on machines that were all saturated.

Left: the single leader bounds a nightly run at this size, at about 20 microseconds for each message. Failover was not tested at
this size after the fixes. `chanmesh cluster prepare` takes 4 to 9 minutes, most of it in one process that archives small files.
