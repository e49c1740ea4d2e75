# Search: one scheduler and bounded regions

This replaces the portfolio, census, supervisor and boundary rules of [search-population](search-population.md) and
[search-spaces](search-spaces.md). Figures are of three kinds:

| Kind | Method |
| --- | --- |
| real | `python -m benchmarks.matrix`, 20,000 operators, four 8-core virtual machines, reference WAN, seed 1, one run each |
| engine | `tests/search/network.py`, one town, simulated seconds, which charge nothing for CPU |
| model | The synchronous C++ model of the prototypes, 0.1 s a tick |

The code changed between real runs, so a pair of them rarely isolates one change. Only tuning kinds were used.

## What 0.3.0 did, from the study and its prototypes

- A hub's cell joined a population beside three members, so 40 towns merged into one population of 3,959 cells. 192 cores did not help.
- On `duplex`, 8 agents started lanes and 5,624 joined through a neighbour. Lanes took 25% of the CPU and counting 19%, and 85% of the
  agents in conflict were paused. On 14 loaded cores: plain ABT 23 and 40 s, counting only 40 s, all searches without pauses and adoptions
  54 s, the default over 47 s.
- **Staged start**, a prototype: the leader opened a gate when progress stalled. `duplex` took 32 to 39 s. The gate never closed again,
  opened falsely under load (87 s), delayed quick refutations by 5 s, and did not cover changes. On `geographic` populations of 1,100 to 2,600
  cells still formed. Not taken: the stall is now local.
- **Wide spaces**, a prototype: a town had a solved space after 18 s and no adoption by 100 s, because each late joiner restarted a 30 s head
  start. In the model, 2,048 spaces solved 20 of 20 held-out towns within 69 s where the lanes solved 16, and 24 of 24 additions against 20,
  with 49 retuned cells against 19. On 5 real cores it solved one town in two of five runs (120 and 132 s), and it broke one addition.
  Taken: the width, 0.8^n activity and the byte matrix of reasons. Not taken: the spaces' own agreement and adoption.

## When backtracking has stalled

Real. 0.2.0 takes 8.8 s for `tight` and 12.4 s for `duplex`, and 0.3.0 takes 15.2 s and over 30 s.

| Rule in a global attempt | `tight` | `duplex` |
| --- | ---: | ---: |
| Plain ABT | 9.5 | 21.0 |
| The level of a change, and regions at once | 36.8 | 67 |
| 20 ticks of min-conflicts first, and a suspension until 2.5 s of quiet | 25.6 | over 90, with 40,000 joins |
| Level 3 | 10.0 | 70.8, 68.1: only 57 to 82 agents stalled, but 16,000 cells joined |
| Level 6 | 10.5 | under 30, no region |
| **Level 5, more for hubs; sparse regions limited to 96 cells; later counting at cells with many constraints** | 13.7 | 19.4 |

Timeouts take a busy CPU for divergence, so the level counts work. That has the opposite fault: on `very-tight` each agent gets so little CPU
that only 253 had stalled after 163 s. Hence the threshold falls after 30 s. A cold solve that plain ABT needs over about 40 s for can
therefore still be slowed by more than half.

The late stall costs small refutations. `private-graph` with 20 operators rose from 15 to 25 s (engine), and `myciel3` and `mug88_1` with
three colours take 20 and 46 s (real).

## Regions

Real, on `onair-disk`: 40 towns, ten of them full.

| Variant | Result |
| --- | --- |
| First version | No verdict in 240 s |
| A limit of 300 cells | Towns of 150 cells grew to 280. A partial handover restarted them, and ABT thrashed again. |
| Unaligned ticks of 0.1 s, lanes only | 0 of 10 towns in 290 s |
| Ticks aligned on the wall clock, and adapted to the late frames | 3 or 4 of 10 in 230 s, with ticks of 0.15 s |
| The same with the spaces always on | 1 of 10 in 140 s, with ticks of 0.25 s |
| No noise where a channel is free | Regions still grew to over 500 cells: a hub's rural cell invited hundreds of neighbours |
| **Only a lane with at most two blocking cells counts towards an invitation** | Regions of 130 to 200 cells; about 6 of 10 in 220 s, and 4 left at 324 s |

- Without a budget of invitations for each wave, `very-tight` had 137,000 joins.
- An invitation rate of 0.05 took 20 s to cover a town (engine), so it is 0.01.
- A city needs the limit of 640. Ten of `city-disk` took 134 s (real).
- A region grows and does not move. Moving was not built, and no other way to bound regions was.

## Lanes

Model. Geometric mean seconds over the tuning towns.

| Variant | Seconds |
| --- | --- |
| 60% of the links late by a tick | 358 against 76 |
| 5% and 20% of the values stale | 66 and 103 against 62 |
| Waiting three ticks for late values | 278 |
| Waves of 8 and 16 ticks | 48 and 54 |
| **Both ends raise a pair's weight when either sees the violation** | 53 against 85 |
| **The same with 1,024 lanes** | 41 |
| 4,096 lanes | 1.5 times faster, for several times the bytes |
| Restarts | Twice as slow |
| Selection by recent violations | No effect. Deleted. |

Late values are the reason for aligned ticks. The other constants are from two random searches, of 1,294 and 800 runs.
Town 2 of seed 1 takes the lanes over 400 s even with 4,096 lanes and no late value, and the spaces over 1.85 million nogoods.

## Spaces against lanes

| | Lanes | 2,048 spaces |
| --- | --- | --- |
| CPU for a town (engine) | About 1 core | 3 to 4 cores |
| Towns (engine) | 5 or 6 of 6, in 39 to 104 s | A solved space after 43 to 65 s in about half; none after 250,000 to 670,000 nogoods in the rest |
| The ten towns of seed 1 (model) | | Eight in 24 to 85 s; two over 1.85 million nogoods |
| Ten towns at once (real) | Ticks of 0.15 s | Ticks of 0.25 s, which slow the lanes too |

So the lanes always run, and the spaces get periods, which grow for a refutation ([refutations](refutations.md)). A solved space is copied into lanes, which have the
agreement, the fit to frozen cells and the undoing of retunings already. That failed until an imported cell waited for its neighbours'
values of the same wave. After that, a town was solved 2.5 s after its first solved space (engine).

Deleted for simplicity, without a run of their own: the spaces' update periods and activity restarts.

## Concurrent attempts

Real. `additions-disk` has 36 hard changes, and `withdrawal-disk` leaves about 240 open at once in ten towns. Each attempt has its own regions.

| Variant | `additions-disk`: open attempts | `withdrawal-disk`: open attempts |
| --- | --- | --- |
| Unaligned ticks | 21 at 365 s | |
| Aligned ticks, and the spaces at a quarter of their periods under load | 6 at 300 s | 176 at 191 s |
| A region pauses for 15 s behind two earlier regions of other attempts, ordered by virtual time | | 187 at 184 s, 163 at 316 s |
| The same behind one; a timeout doubles the tick | 17 at 282 s, 14 at 443 s | 180 at 184 s |
| No pauses; longer periods of the spaces | 17 at 343 s, with ticks of 2 s and waves of a minute | |
| The spaces pause for three times the overrun of their period, and long ticks fall faster | 14 at 324 s | |
| **The same, and late frames lengthen a tick to at most 0.4 s** | 7 at 322 s, 6 at 403 s | |

The pauses were deleted. They did not relieve the CPU, and a paused agent's late probes inflated the tick, which once kept a fault seed
from settling. So nothing orders concurrent attempts: they share the CPU equally.

The withdrawal solves each town about 20 times, once for each operator that must move, and each solve is nearly as hard as the full town.
Scheduling cannot remove that work. The next step is to merge the stalled attempts of one town into a joint attempt.

## Tight networks

Real, `very-tight`. v is the number of violated constraint ends.

| Variant | Result |
| --- | --- |
| A constant stall level | v stays at 7,000 for 163 s |
| The level falls after 30 s; sparse regions of 96 cells | v = 5,000 at 300 s |
| The same with 200 ticks of min-conflicts | v = 7,500 at 300 s |
| Min-conflicts only, from 12 s | v = 2,100 at 203 s, falling |
| The level falls after 12 s; no sparse limit | v = 8 at 164 s, then 4 until 326 s with 128 votes missing |
| The same after the fixes of detached members | v = 0 at 204 s |
| **The level falls after 30 s, and the sparse limit ends then** | v = 3,200 at 355 s, falling |

12 s is faster here, but `duplex` is still converging at that age. `small-operators` stays above v = 8,000 for 246 s.

Under this load, inboxes drop frames, live peers pass their timeout, and the leader detaches them. The solve then commits without them, and
a hub joins as a change that is as hard as the solve. That cost `country-buildings` its verdict too. It is not fixed.

## Not done

- One agent raised an exception in the run of `country-buildings`, and restarted from its store. Its log was lost, and it did not recur.
- 73 constants remain in `options.py`, and about a dozen elsewhere, of 106. The package has 8,300 lines against 7,900, with the new counting and chains.
- The problem is still mutable and shared with the assignment. `scope` imports `counting` and `local_solver`.
- Min-conflicts has no run without it on the final code, and neither have most of the regions' rules.
- The default is slower than 0.3.0 on small cold refutations, which stall only after 12 to 28 s.
