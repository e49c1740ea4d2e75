# The spaces run while the lanes wait

Status: built. With its spaces on, a hard town keeps over 90% of its tick rate, instead of 40 to 70%. Where the lanes alone keep the CPU busy, a period of the spaces still costs up to half.

This continues [refuting-full-towns](refuting-full-towns.md) and [bit-sliced-lanes](bit-sliced-lanes.md). "Real" runs have the reference WAN and five processes on five cores of a shared machine.
"Simulated" runs charge each agent's CPU time, as if it had its own core. Each figure is one run. Unless a row says otherwise, "after" includes the new [tick length](tick-length.md).

## Problem

A tick of a town's spaces costs about five times one of its lanes, frames and log included. Both ran in one step, so the lanes' values left only after the spaces were done.
The root then lengthened the tick for all. The spaces paused only if the root's own CPU was busy, although they load the members with the most cells.

But all members tick together, and then wait 60 ms for the network. The CPU was idle during that wait.

## The rule

- In a dense region, the spaces tick a third of a tick after the lanes.
- Spaces that *yield* lose a tick that has not started when the lanes are due. After a tick, a member waits for ten times the lateness of its lanes' next tick. That needs no
  message, and also covers a busy neighbour in the same process.
- They yield between their periods, and stop there if the tick grows by a quarter, or if the lanes alone keep the root busy.
- In a first night or a shared search, a period yields too, unless the lanes alone keep the root busy, or the region has been unsolved for 300 s.
- Such a period waits while the tick exceeds 0.2 s or the wave 2 s. Those were 0.25 and 2.5 s, but the same load now gives a shorter tick.

## Options

A hard satisfiable `disk` town, real, with the spaces forced on after 100 ticks, and the root forced to count as idle.

| Variant | The lanes' ticks a second | Nogoods in 45 s |
| --- | --- | ---: |
| No spaces: before; after | 10.4; 11.3 to 11.9 | |
| Before | 4.2 to 4.3 | 251,000 |
| The spaces between the lanes' ticks | 8.0 to 10.5 | 232,000 |
| **That, and yielding** | 10.8 to 11.0 | 219,000 |

| Other option | Result |
| --- | --- |
| A bound on the SAT calls that widen a reason | Kept. In an earlier study, a mast's owner went from 4.3 to 6.4 ticks a second to 8.4 to 10.1. |
| Regions of over 240 cells always pause | It was on `main` for half an hour. It delays their refutation on an idle CPU, and does nothing for towns. |
| After a busy period, no spaces until the next | **A failure.** Periods are counted in ticks, so the first now ended after 45 instead of 80 s, with 265,000 instead of 362,000 nogoods, and a long pause followed. |
| Periods that never yield | In `hubs-disk` with 3,000 operators, they had 50 of the last town's 120 s, at 6 to 8 ticks a second and an eighth of the lanes. |
| Yielding only for the lateness above that without spaces | **Wrong guess.** The tick grew, the spaces stopped, and they stayed off for 50 s. |
| Evidence from the lanes' costs, or spaces on the core alone | Not tried again. Both failed in [refuting-full-towns](refuting-full-towns.md). |
| A background job in the host's scheduler | Not built. It needs a third timer through the core, and cannot interrupt a long step either. |

## Satisfiable areas

| Input, with the spaces forced on after 140 ticks | Ticks a second before | After |
| --- | --- | --- |
| That town, simulated: the median; the busiest member, from 20 to 30 s | 8.8; 8.9 | 14.4; 14.5 |
| A `port-copies` port, simulated: the planned ticks in the last wave | 8 | 13.3 |
| Another port, real. Its lanes alone keep the root busy, so the period does not yield. | 4.5 to 7.0 | 4.4 to 7.1 |

`hubs-disk` with 3,000 operators, real, with the default schedule, took 106 and 98 s before, and 70 s after. With periods that never yield, it was undecided after 170 s.
Luck dominates those times. The last town had 6 ticks a second beside its spaces before, and 10.2 after. The solutions of 106 and 70 s were verified.

## Refutations

Seconds, with old and new alternately. Runs of one input differ threefold in their nogoods.

| Real | Before | After |
| --- | --- | --- |
| `excess-buildings` as a change, two towns | 26.9; 23.9 | 23.2; 19.2 |
| `excess-shadowing` as a change, two towns | 2.5; 51.5 | 2.2; 51.1 |
| `excess-sectors` as a change, three towns, under the rule that failed above | 14.4; over 105; 92 | 14.2; over 105; 63 |
| The third of those, under the final rule, stopped at 100 s | 155,000 nogoods | 190,000 nogoods |
| That town in a first night of 400 operators | Undecided at 110, with 118,000 nogoods | 96, with 202,000 |
| The first `buildings` town **on two cores**, two runs | 12.9; 23.6 | 25.7; 27.8 |

The last row is worse. The run of 12.9 s needed only 5,500 nogoods, against 26,000 to 35,000, but a loss of a tenth on such a host is plausible: more ticks of the lanes leave the spaces less CPU time.

`private-graph`, `-sites` and `-clique`, `overfull-lists` and `-distances`, and `ring-halves` were simulated without charges, as a change and in a first night, with three seeds each.
Of those 36 pairs, 33 took the same time, two were up to 8% faster, and one was 0.1% slower. Their regions are sparse, or counting refutes them.

## What stands in the way

- The spaces still fill the idle CPU time of a satisfiable area: 8 cores for one simulated town. Nothing tells it from an overfull one.
- "Busy" means that jobs take a third of the root's time, which 8,192 lanes of 13 members nearly do by themselves. A second threshold for a saturated CPU would let more periods yield or wait. It was not built.
- The spaces of a sparse region still run in the lanes' tick.
