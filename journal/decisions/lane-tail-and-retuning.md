# The ticks to a solution, and its retuned cells

Status: built. The retuning is within 6% of the proven minimum in 24 of 24 towns. No move rule that was tried shortens the tail: the hardest towns still need over 1,000 ticks.

This continues [on-air-towns](on-air-towns.md). "Model" figures are from a throwaway synchronous C++ model. Each batch drew all its factors at random for 300 to 700 runs on 20 to 40
`disk` and `sectors` towns, and fitted the logarithm of the ticks, with a timeout counted twice. A figure is a factor on the ticks, with its standard error. Most batches had 512 lanes.

## Problem

Three of ten full towns of a first night needed 125 to 158 waves. A solution after a restart could retune most of a town.
A study had found that 4,096 lanes need 1.7 times fewer ticks on hard towns. Its beam search needed 3 to 4 times fewer, but shows the root more than the privacy promise allows, and
needs links from the root to all members. Over a tree of neighbours it gained about 2 times before the loss from yes-or-no answers, so it was not built.

## Retuning

CaDiCaL with a totalizer proves the least retuning of a full town in seconds. It is 9 to 109 cells, because most cells have one channel in all solutions.
In the model, the first solution retuned 1.07 times the minimum, and up to 1.2 times in the towns that were looked at.

An *improvement* copies the solution to all lanes. In each, about two retuned cells return to their channel even into a conflict, and the usual rule repairs that. After 10 ticks the
model was at 1.01 times the minimum. More ticks, more returns, resetting the weights and a higher cost of retuning in the selection each changed that by under 1%.

`benchmarks.lanes` then reached the exact minimum in 18 of the 24 solved towns whose minimum was proved. The others were 71 for 70, 73 for 72, 77 for 73, 94 for 93, 74 for 72 and 112 for 109.
An improvement costs three waves, so a result with under four retunings gets none. Its conflicts are by choice, so they earn no further channel.
These are towns alone. The retuning of whole networks was not measured here.

## The bias towards the channels on the air

| Model, 40 `disk` towns, against a restart after 300 ticks | Factor ± 0.08 |
| --- | ---: |
| A restart after 100 ticks | 1.14 |
| No restart | 0.85 |
| No restart, and no restoring after 60 ticks | 0.79 |
| **No restart, and restoring at a quarter of the rate** | 0.76 |

On nine towns whose solution is far away, ending the restoring after 200 ticks took 1.18 ± 0.12 times as long as the last row, and a restart after 300 ticks 1.27.
So the early restart is gone. The later one is unchanged, and was not measured again.

## The move rule

| Variant | Factor |
| --- | --- |
| No weights in a lane, with the previous noise; with more noise or a cost for staying | 1.63; 1.11 to 1.15, ± 0.10, with waves of 6 ticks |
| The same with waves of 10 ticks and totals 9 ticks old, as on real processes | 1.27 and 1.28, ± 0.09, in two batches |
| Weights for each channel of a lane, instead of each edge | 2.3 |
| No wait after a move to a free channel, without; with weights in a lane | 0.80 ± 0.05; 1.19 ± 0.06 |
| Counting all violations at the start of a tick | 1.23 ± 0.06 |
| Multiplicative noise; moves without a conflict; weights that grow with the 0.6th power of the count | 3.9; 1.13; 1.16 |
| A tabu on the last channel, a penalty for several blockers, faster or slower tuple weights, discounted or flattened scores | Within the noise |
| 55%; 75% of the lanes replaced, at 2,048 lanes | 1.02; 1.49 |

**Wrong guess: the weights in a lane are only noise.** They were removed after the first row, which had an optimistic selection, and restored after the second.
The move probability is now 0.75, and the edge increment 0.7. With 0.65, one metro was unsolved after 700 ticks in two runs, and with 0.8 it took 320 to 540.
Eight small public instances took 113 to 126 ticks under all five settings that were tried.
**With 256 lanes, le450_15b became slower:** over 600 ticks in two runs, against 380 in one run of the previous rule. More noise or a higher increment in a lane did not help. With the default 1,024 lanes it took 300.

## Selection and ticks

| Model | Factor |
| --- | --- |
| 30%; 50%; 80% of the frames a tick late, against 15% | 1.06; 1.57; 2.59, ± 0.07 |
| Waves of 8 ticks; of 6, against 10 | 0.92; 0.84, ± 0.07 |
| A selection in every third tick, with totals 7 ticks old; with each cell's as old as twice its depth | 0.96; 0.75, ± 0.10 |

The age of the totals matters, and not the frequency. So the members of a dense region echo at once. Its tick may fall to 0.0625 s, which it does in the simulation. On real processes with 14 agents
each it stayed at 0.1 s, because the agents of one process tick in turn. A wave still takes 10 to 12 ticks there.

The lanes double after 15 and 30 unsolved waves, without a restart. That rests on the study's figure, and was not measured by itself.

## Cities

In the model, a `disk` city of 560 cells took about 230 ticks, and the held-out `buildings` city of 556 was unsolved after 800 under each of 20 settings. Shorter waves and the weights in a lane
brought it closest. **Selection in each of four zones was worse** than one selection for the city: 90 cells in conflict against 63 after 560 ticks, because each replaced lane breaks the constraints between zones.

## Result

`benchmarks.lanes`, towns on the air, waves of 10 ticks with totals 9 ticks old, one run each. The ticks include the improvement. The previous rule was not run in this benchmark.

| Kind | Towns | Median ticks | Slowest |
| --- | ---: | ---: | --- |
| `disk`, used for tuning | 20 | 555 | Two unsolved after 1,600, and four at 1,130 to 1,520 |
| `sectors`, used for tuning | 10 | 130 | 370 |
| `shadowing`, held out | 5 | 100 | 170 |
| `buildings`, held out | 5 | 160 | 210 |

## Disclosure

In one run each, `geographic` showed 22% of the lists before and after the new arrays, and 28% under the rule without weights in a lane. With the present rule and regions it shows 19 and 22%.
`private-sites` and `private-tables` showed 93 and 91% throughout the first two versions. They rose to 96 and 94% with other work, before the improvement was added, and a ten times slower earning of lane channels does not lower them.

## Open

- Forwarding probes and echoes on arrival, a central root, or echoes that are timed by depth would make the totals fresher. The model promises 15 to 25%.
- The lanes alone do not bring the hardest `disk` towns under 120 s. That depends on the spaces.
