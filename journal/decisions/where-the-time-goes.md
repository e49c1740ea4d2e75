# Where the time of a first night goes

Status: measured before and after the work on batches, lanes and frames.

## Method

`python -m benchmarks.timeline SCENARIO` runs 20,000 agents in 31 processes on an otherwise idle machine with 32 cores (AMD EPYC), under the
reference WAN. A process stands for a machine with about 650 agents. Each figure is one run, and `chanmesh verify` accepted each solution.

A probe in each process records when each agent saved, sent its first frame, voted and applied its epoch. It samples the event loop's stack every
10 ms of CPU time, and reads from the kernel how long the loop waited for a core. Idle time counts as waiting for the disk if a commit is in flight,
else for neighbours if an agent has not voted, else for the decision. The probe's own code takes under 1% of the CPU time.

## Before: commit 095dd1f8

The leader is the one for tests, and the clock starts at the request for a solve. Saving the documents took about 10 s before that.

| Input | Time | Limit | How the limit is counted |
| --- | --- | --- | --- |
| `medium`, seed 1 | 12.2 s | 5.6 s | The necessary messages with their loss tail take 3.3 s (`benchmarks.roofline`), the leader's core 1.2 s, and the largest hub's steps 1.1 s. |
| `firstnight-sectors`, seed 105 | 47.2 s | About 18 s | That, and 240 rounds of 50 ms, which is what its slowest town needed in another run. |
| `firstnight-disk`, seed 104 | **No verdict in 300 s**; 253 s in another run | About 85 s | That, and 1,580 rounds, counted in the same way. |

The last two limits hold for this search. A search that needs fewer rounds has a lower one.

Seconds until a share of the operators had ended a phase. The last column is the same for processes, each of which waits for all its agents.

| Input | Phase | 50% | 90% | 99% | Last | Processes: 50%; 90% |
| --- | --- | --- | --- | --- | --- | --- |
| `medium` | First frame sent | 1.9 | 2.5 | 3.0 | 3.6 | 2.6; 3.2 |
| | Last vote sent | 5.1 | 5.8 | 6.1 | 6.2 | 6.0; 6.2 |
| | Epoch applied | 10.6 | 11.2 | 11.6 | 11.9 | 11.2; 11.6 |
| | Verdict read | 10.7 | 11.4 | 11.8 | 12.2 | 11.5; 11.8 |
| `firstnight-sectors` | First frame sent | 1.2 | 2.1 | 2.5 | 2.7 | 2.3; 2.6 |
| | Last vote sent | 3.9 | 7.1 | 29.6 | 42.1 | 41.9; 42.1 |
| | Epoch applied | 45.6 | 46.4 | 46.7 | 46.8 | 46.4; 46.7 |
| | Verdict read | 45.7 | 46.7 | 47.0 | 47.2 | 46.7; 47.1 |
| `firstnight-disk` | First frame sent | 3.9 | 4.8 | 5.3 | 5.5 | 5.0; 5.5 |
| | Last vote sent | 6.4 | 10.5 | 228 | >298 | >297 |

What the event loops did until 90% of the operators had a verdict, or until the timeout:

| Input | Search | Protocol | Sending | Disk | Waiting for a core | For neighbours | For the decision | No work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `medium` | 7% | 25% | 12% | 9% | 18% | 4% | 23% | 2% |
| `firstnight-sectors` | 23% | 19% | 14% | 3% | 6% | 34% | 0% | 1% |
| `firstnight-disk` | 23% | 12% | 14% | 1% | 4% | 45% | 0% | 1% |

| CPU seconds | Lanes | Spaces | Regions | Backtracking | Protocol and runner | Network, kernel and injection | Commit threads | Coordinator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `medium` | 0 | 0 | 0 | 23 | 89 | 38 | 60 | 7 |
| `firstnight-sectors` | 160 | 17 | 16 | 123 | 270 | 198 | 67 | 13 |
| `firstnight-disk` | 1,243 | 511 | 82 | 272 | 1,034 | 1,190 | 97 | 69 |

Why the last ones were last:

- **`medium`: everybody waits for the leader.** The last vote left at 6.2 s, and the median agent had its epoch at 10.6 s. The leader decides, stores and announces
  all 20,000 members on one core. The votes have almost no tail.
- **The crowded networks: more work in two or three towns, and everybody waits for them.** 90% of the operators had voted within 7 and 11 s, but one
  attempt covers all. Of the last 200 to vote, 135 had cells in two full towns of `firstnight-sectors`, and 141 in two of `firstnight-disk`. No process
  was slower than the others, and no fault was injected.

## What follows from it

1. The others wait for the hard towns, so change how they coordinate: commit what is settled, and let each town follow.
2. The towns' tail is a number of rounds, so the lanes need fewer rounds, and shorter ones.
3. A town's round costs far more outside the search than in it. Sending lane values as datagrams (commit fb99eb7c) was not enough by itself: the three inputs took
   10.3 s, 53.5 s and over 300 s. The agents sent 1.6 to 1.8 times as many messages, and the spaces used the freed CPU, with 1,111 s instead of 511.
4. The leader's one large step and the commit threads are the next costs of an easy night.

## After: commit 06052d83

The leader is the production one, and the clock starts at the first save, so these times include about 5 s of saves that the first tables leave out.

`firstnight-sectors`, seed 9001, took **60.9 s**, and 99% of the operators had their verdict after 25.5 s. The limit for those 99% is the 5.6 s of an easy network.
The limit for all was not counted, because the run did not record its towns' rounds. The seed differs from the one above, so the two totals do not compare.

| Phase | 50% | 90% | 99% | Last | Processes: 50%; 90% |
| --- | --- | --- | --- | --- | --- |
| Document saved | 2.1 | 4.0 | 4.5 | 4.6 | 4.6; 4.6 |
| First frame sent | 6.4 | 7.4 | 7.7 | 7.9 | 7.7; 7.8 |
| Last vote sent | 14.5 | 15.7 | 42.7 | 59.9 | 59.3; 59.8 |
| Last epoch applied | 21.6 | 22.4 | 42.9 | 60.0 | 59.8; 60.0 |
| Verdict read | 21.7 | 23.3 | 25.5 | 60.9 | 60.0; 60.9 |

An operator that has its verdict can vote again when a town beside it is completed.

| Seconds | Search | Protocol | Sending | Disk | Waiting for a core | For neighbours | For the decision | No work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 23.3, until 90% | 18% | 37% | 19% | 4% | 17% | 2% | 0% | 2% |
| 23.3 to 60.9 | 16% | 11% | 15% | 4% | 4% | 50% | 0% | 0% |

The CPU seconds were 381 in the protocol and runner, 274 in the network, kernel and injection, 166 in the lanes, 108 in commit threads, 100 in backtracking,
39 in the coordinator, 29 in the spaces and 19 in regions.

- **Until 90%, the machine is now busy and no longer waits.** The protocol is the largest cost, because each agent votes twice: in the search and in the checkpoint.
  The median agent still gets its epoch 7 s after its vote, while the coordinator uses 0.75 of a core on average.
- **The last ones had more work.** Seven towns ended between 43 and 60 s, and the loops waited for neighbours half of that time. Rounds decide it.
- Three runs of `firstnight-disk` were stopped after about 155 s with 13 to 57 operators undecided. They had no probe.

Single changes at 100 a second on `medium` took 0.15 s at the median, against a limit of 0.1 s for two one-way delays, and 0.72 to 1.16 s at the slowest 1%.
A lost segment adds 0.3 s. [Event-driven retries](event-driven-retries.md) has the simulated trace of that tail.

## After the shared search, soft boundaries and bit-sliced lanes

These are single runs, and the versions were not alternated. No timeline was taken of the final version, 50f7d91f.

| Input and seed | Before: 99%; all | 50f7d91f: 99%; all | CPU seconds, before and after |
| --- | --- | --- | --- |
| `firstnight-shadowing`, 9002 | 25.9; 39.3 s | 21.9; 32.7 s | 1,019; 777 |
| `firstnight-disk`, 9001 | 25.3 s; 13 undecided after 157 s | 14.3 s; 8 undecided after 360 s | 2,991; 5,521 |
| `city-disk` from nothing, 105 | 94; 126 s | 119; 139 s | 2,989; 3,634 |
| `medium`, changes at 100 a second, other seeds | 0.72 to 1.16 s at p99 | 2.17 s at p99 | 567 to 624; 597 |

Committing the checkpoint first shortened the night for the 99%. The changes of the search show no gain at full size, and the tail of changes got worse.

| CPU seconds of `hubs-sectors` from nothing, stopped without a verdict | Protocol | Lanes | Network | Runner | Backtracking | Commit threads |
| --- | --- | --- | --- | --- | --- | --- |
| 280 s, with 4,305 completions | 2,550 | 1,465 | 1,056 | 619 | 604 | 540 |
| 240 s, with 1,533 completions | 1,331 | 1,396 | 1,003 | 518 | 413 | 358 |
