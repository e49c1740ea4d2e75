# The tail of changes, and what limits it

Status: built. An agent's engines share their neighbours' weights, and a busy hub repeats fewer searches. The goals for changes, bursts, a hub's view and the CPU time are still missed, and the last section has each limit.

This continues [Changes at a busy hub](busy-hubs.md). All figures are of `medium` with 20,000 operators and mixed changes, under the reference WAN.
*Real* runs had 32 cores to themselves, and their channels were not verified. A *burst* has 1,000 changes a second, and a simulated one lasts 10 s unless it says otherwise.

## There was no regression

The p99 at 100 changes a second had been 0.72 to 1.16 s, and then 2.17 s on later code and another seed. The versions ran in turns on the same seeds, with 1,500 changes each.

| Seed | aec78cf9: p90; p99, s | eaf7f683: p90; p99, s |
| --- | --- | --- |
| 9004 | 0.49; 2.10 | 0.26; 1.29 |
| 9001 | 0.45; 0.93 | 0.34; 2.19 |
| 9006 | 0.45; 0.92 | 0.25; 0.66 |

The p99 is the 15th slowest change. The largest hub saves ten times a second, so one attempt of 2 s there decides it. In the later version's first two runs, 24 and 19 of the 24 slowest changes
were that hub's, nearly all from two or three seconds of the stream.

## Only the first engine knew the neighbours' weights

A hub that must move a cell prefers a channel that displaces small neighbours, because another hub's move displaces dozens more. It learns their weights from their priorities in the first night.
Those were kept in the search engine, and each overlapping attempt gets an engine of its own. So exactly when a hub was busy, it chose without them. The pool now has one table for all engines (b186fc64).

The earlier study's oracle had saved only a tenth of the retunings, so I expected little. An oracle changes nothing while the first engine searches, and the cause showed only when the weights were *removed*.
This table has 80 forced moves at the eleven largest hubs, each from the same simulated state and without CPU time.

| Weights | Mean, s | Over 0.6 s | Participants | Frames |
| --- | --- | --- | --- | --- |
| None | 0.65 | 40 | 294 | 675 |
| The first engine's, or an oracle | 0.55 | 33 | 187 | 320 |

In the simulated streams, an oracle for every engine stands for the shared table.

| Simulated stream | p99 before, s | After | Frames before | After |
| --- | --- | --- | --- | --- |
| 200 a second for 30 s, no CPU time, two streams | 1.53, 1.06 | 0.99, 0.92 | 52,500, 16,600 | 28,700, 10,900 |
| A burst of 5 s, no CPU time | 2.46 | 1.17 | 10,200 | 6,800 |
| Two bursts, with each agent's CPU time on its own core | 3.38, 3.35 | 3.68, 3.77 | 43,000, 24,300 | 41,800, 18,700 |

So it saves work in every run, but time only in some. Real processes are short of CPU in a burst, and there the work decides. In the following runs, the versions alternated, and each cluster had 1,500 changes at 100 a second
before its burst of 15 s. **"After" also has `max_overtake_delay_s` at 8 s instead of 3 s,** so these runs do not separate the two.

| Seed | 100 a second, p99: before | After | Burst, p50; p99; frames: before | After |
| --- | --- | --- | --- | --- |
| 41 | 0.61 | 0.62 | 0.86; 14.3; 119,000 | 0.42; 8.2; 46,000 |
| 42 | 0.57 | 0.58 | 1.03; 36.8; 592,000 | 1.20; 18.7; 178,000, as its cluster's second burst |
| 43 | Lost with the run's output | 0.63 | Unfinished 65 s after the burst | 0.61; 13.1; 96,000 |

No gain shows at 100 a second. The shared table without the longer delay had one real burst, with a p99 of 8.1 s (seed 31).

The table is in memory. After a restart, an agent learns a neighbour's weight again when that neighbour first searches with it.

## Pipelined saves did not help

The first guess for the burst's 27 s was the client, which sends each save after the reply to the last. Commit ad806c61 let a `PATCH` name the idempotency key of the write that it follows, and the launcher
kept 64 in flight. The largest hub then took all of its 93 saves a second. But its attempts lasted 1.2 to 3.9 s, and the saves waited there instead.

| Seed | First burst of a cluster, p99, s | Second burst |
| --- | --- | --- |
| 41 | Serial: 8.2 | Pipelined: 11.9 |
| 42 | Pipelined: 11.8 | Serial: 18.7 |
| 43 | Serial: 13.1 | Pipelined: 16.6 |

The second burst was slower with either client, and what remains is within the noise. On four saturated cores, pipelined saves also took CPU time from the searches, whereas a serial client slows down.
It was removed (d4a437fe), so the load generator is unchanged. It could still help a client with a long round trip to its agent, which was not measured.

## What else was tried

| Option | Simulated result | Kept |
| --- | --- | --- |
| Reservations of 0.6 s and more, without a pause between them | Four bursts: p99 of 2.5, 3.7, 5.0 and 3.5 s, against 3.8, 3.7, 5.3 and 3.5 s | No |
| When an older attempt commits, the newer ones start again | 200 a second: p99 of 1.29 s against 0.99 s | No |
| No overtaking before 4 s, and up to 8 s | 200 a second: the same p99 with 30% fewer frames. Two bursts: 4.2 and 3.0 s, against 5.3 and 3.5 s. | No: the correction of a hard save would wait 4 s. |
| Only `max_overtake_delay_s` at 8 s | Two bursts: 4.1 and 3.4 s, against 3.7 and 3.8 s | Yes, because the real runs had it. Its gain alone is not shown. |

An overtaking attempt repeats the older one's search, which a busy CPU cannot spare. The price of the longer delay: an operator with over 23 queued saves waits up to 8 s, instead of 3 s, until
the correction of a hard save is tried.

A switch interval of 0.2 ms halved the time of a hub's slow commits on real processes, but those were a small part, and that run was slower for other reasons. The HTTP API accepts one connection
in each iteration of the event loop, which may slow a serial client. Accepting more was not tried.

## The limits

| Goal | Measured | What stops it |
| --- | --- | --- |
| p50 of 0.13 s | 0.145 to 0.150 s | **The simulator has 0.134 to 0.135 s without any CPU time.** Two one-way delays are 0.12 s, the syncs add to them, and a busy hub's save waits for its previous attempt. |
| p99 of 0.6 s | 0.58, 0.62, 0.63 and 0.78 s | **Without CPU time, three streams of 3,000 changes have 0.54, 0.93 and 1.35 s.** A forced move at a hub takes 0.55 s on average, and over 0.6 s in 33 of 80 cases. It needs dozens of messages, and each loss adds 0.3 s. |
| p99 of 2 s in a burst | 8.1 to 18.7 s | **With a core for each agent, it is 3.5 to 5.3 s,** and 2.8 s without CPU time. Each attempt of the largest hub then has several forced moves. On 32 cores, its process and the coordinator are each about 80% to 90% busy. |
| A hub's view under 1 s old | p99 of 2.0 s in one run of 20 s, and 1.5 s on a busy machine | **Its core is saturated,** and the pace alone takes up to 0.67 s. Nogoods take a third, sockets and TLS a quarter, and no function has over 5% of its own. |
| 350 CPU seconds for a run | 558 to 687 s with 1,500 changes, of which those took 31 to 44 s | **The agents alone take 430 to 450 s:** 106 to 127 s to start, and 321 to 332 s for the first night. The coordinator takes 26 s. |

The hub's 2.0 s is worse than the 1.04 to 1.20 s of [its entry](hub-overload.md), which were measured at 4,000 frames a second instead of 4,500. That run followed three bursts on the same machine, and the cause was not traced.

In the first night, the agents' steps take 45% of their event loops' time, and HTTP requests 16%. The largest parts of a step are the attempts' searches and votes (11%) and the leader's updates (7%).
So halving the steps would save about 60 s of the 200 s or more that the goal needs.

Both tails have one cause: revisions are cumulative, so a hub's later saves wait for its forced move. Letting them pass needs a result that covers a later save while an earlier one is pending.
That changes what a revision in force means to clients, and was not built.
