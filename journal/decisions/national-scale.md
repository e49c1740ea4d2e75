# The control plane at 100,000 operators

Status: one leader is kept. [Separate machines](separate-machines.md) has the release's runs, in which bursts miss their target. [Slow machines](slow-machines.md) has the later work on the first night and the failover.

## The problem

The code had never run at this size. The first local run, on an overloaded machine, split its batch in three, took 82,777 members for stragglers, and sent 3.0 million
control messages, two thirds of them retries. A tenth had a verdict after 200 s. Memory stayed near 20 GB, so the collapse of 0.6.0 did not return.

## The leader alone

`python -m benchmarks.leader` drives the real replicas and etcd with scripted members. These are single runs with 100,000 members on five cores of a busy machine.

| Measure | Before | After |
| --- | --- | --- |
| A first night | 91 s | 61 s, and 83 s in a second run |
| The longest wait of an unrelated change during it | 55 s | 14 to 17 s |
| The median of that wait | 10.3 s | 0.5 s |
| The leader's memory | 1,994 MiB | 1,668 MiB |
| 2,000 changes a second, p99 | 5.6 s | 1.5 s |
| A status reply | 1.06 s | 0.10 s |
| The leader killed, p99 | 12.9 s | 9.6 s |
| The leader paused, p99 | A cold start | 8.8 s |

| Cause | Change |
| --- | --- |
| The leader waited for etcd after each step. | Steps run while earlier ones commit, and are published in order. |
| An ordinary change queued behind 100,000 votes. | Bulk and urgent messages have separate queues, and a step takes a bounded share. |
| The directory, presence and status were built in one step. | They are sent in parts, and a new leader inherits its replica's directory. |
| The commit encoded every shared record. | A record is encoded when its vote arrives, and stays encoded. |
| Agents retried a sync that was only queued. | Updates carry the delay to expect. |
| A replica without a copy of the registry won the election, and lost its lease while it loaded. | Standbys compete first. |
| A full garbage collection followed any doubling of the heap. | Growth that the members explain causes none. |

| Members, one run each | Night: time, leader's CPU time | Leader's memory | 2,000 changes a second, p99 | Leader killed, p99 |
| --- | --- | --- | --- | --- |
| 20,000 | 8.6 s, 8.4 s | 388 MiB | 2.8 s | 1.6 s |
| 100,000 | 61 s, 59 s | 1,668 MiB | 1.5 s | 9.6 s |
| 200,000 | 120 s, 112 s | 3,401 MiB | 6.8 s, and it fell behind | 15.3 s |

Memory is linear, and CPU time for each member grows by a third. The machine's load differed between the rows, and the changes above were not measured one by one.

One leader just sustains 2,000 changes a second up to 100,000 members, so it was not sharded. Threads did not speed up the verification of members' keys. Huge pages halved the time of random
dictionary lookups in a microbenchmark, and were not adopted.

## The question for separate machines

Do the national targets hold when the agents, the replicas and etcd do not share their CPUs? One machine cannot say. A first night of 100,000 operators costs over 2,000 CPU
seconds, so 32 cores need more than its 60 s whatever the leader does, and the agents then starve the leader too.

The runs had 27 machines with 161 to 165 cores: six replicas, three etcd members, 112 agent processes, and a process for each of the six largest hubs. The input was `medium` with
seed 2 under the reference WAN: 424,575 cells, and at most 11,239 neighbours. Each row is one run with a light trace. **The channels of these runs were not verified**, because one core
did not read 100,000 results in the 120 s that it was given. A rehearsal with 600 operators was verified, and passed the promise check with radios.

| Event | Target, p99 | p50 | p99 |
| --- | --- | --- | --- |
| A first night with valid `current` channels | 60 s | 66.6 s | 72.6 s |
| A first night from nothing | 60 s | | No verdict in 190 s |
| 2,000 mixed changes at 100 a second | 1 s | 0.18 s | 0.61 s |
| 10,000 at 1,000 a second | 5 s | 0.57 s | 2.4 s |
| The largest hub killed for 20 s: the others' changes | 10 s | 0.62 s | 2.4 s |
| The leader killed | 10 s | 7.8 s | 22.4 s |
| The leader paused | 10 s | 1.0 s | 14.2 s, and 7.5 s without the ten busiest operators |

**A repetition of the night with channels failed.** It had later code, no trace, another type of CPU, and 138 cores, of which each replica had two. No batch had committed after 230 s.
From 102 s on, the members joined in ordinary changes of 100 to 400, and the leader did not change. The cause is unknown. It may be the mass detachment of stragglers that the first local run showed.

The leader's core limits the night with channels. Saves took 17 s, the checkpoint's notices 6 s, votes 16 s, the commit step 8 s, and its write and the answers 25 s.

The killed leader's replica also served 22,318 members. Its successor first stepped after 6 s, was saturated, and decided changes again after 16 s. A profile of the pause shows
2 s in the constructor of the term, then the directory's copies and the comparison of the members' links.

## Four nights from nothing

| Run | What ended it | Change |
| --- | --- | --- |
| 1 | A hub's timeouts detached 285 slow members, and each detachment restarted it. | A joining batch detaches no connected member. |
| 2 | At an age of exactly 10 s, all hubs began min-conflicts. The largest had made 54 moves and met no dead end. The members in conflict rose from 2,400 to 12,000. | The ages of [divergence](divergence.md) and stalls grew with the batch. |
| 3 | The same at 50 s, when 99% had voted. | The conflicts must last: 10 s for each further 20,000 members. |
| 4 | No divergence. The checkpoint left 263 members open after 106 s, but its commit step took 12.6 s. Two standbys then deposed the leader before the write, and the batch's second round did not end by 190 s. | None. A probe at 60,000 members found no thread that held the interpreter lock for over 0.25 s, so the late renewal is unexplained. |

## Wrong guesses

- That the leader alone limited a night from nothing. Scripted members have no search, so they hid the first three failures.
- That neighbours without a value counted as conflicts in run 2. They have no mask. The conflicts are with neighbours that have not yet followed the hub's move.
- That a later age would avoid a false divergence. One instant above the threshold sufficed at any age.
- That the launcher's cost was all start-up. A first night's report was quadratic: `set.intersection` iterates over a dictionary argument. It ran for over 15 minutes at this size.

## What remains

- The commit of a batch is one linear step. Slicing it needs a registry that other steps can use while half of an epoch is applied.
- Divergence is still judged by age up to 20,000 members, so a slow machine can cause a false one. A criterion of search effort needs runs of `very-tight` and `small-operators`.
- With a hub of 10,000 neighbours, backtracking had not converged after 50 s, and min-conflicts saturates the hub's core.
- The leader's replica serves members too, which reconnect while its successor starts.
- Replicas relay and coalesce, but the leader still handles every sync and vote, at 6,000 to 11,000 a second.
