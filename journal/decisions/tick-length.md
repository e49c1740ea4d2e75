# The length of a tick

Status: built. With a core for each agent, a town has 14.5 ticks a second. Real processes with 4 to 13 members each have 11 to 13, and had 8 to 11. The aim of 15 is missed.

"Real" runs have the reference WAN, on five cores of a shared machine, one run each. A throwaway probe stamped each datagram with its send time. A value is *late* if it
was over 1.5 ticks old when it was read. Losses alone make 4 to 5% late, because a retransmission holds back the next four datagrams.

## Problem

The last town of a first night had about 8 ticks a second on a mostly idle machine. The [spaces](idle-spaces.md) explain any rate below that. Without them, the tick was
0.10 to 0.12 s, and only 5 to 10% of the values were late, although the root aimed at 25%.

**The cause is the measurement.** An agent takes a new tick length when it enters the wave. In that wave it reads its children's probes at ticks that are not aligned with
theirs, which adds up to a quarter of a tick to the mean delay. So the root undid each decrease in the next wave. Retransmissions add another tenth of a tick to the mean.
This was derived from the code, and the effect of its removal was measured.

## The limit

**Wrong guess: the network allows 20 ticks a second.** A frame takes 50 to 70 ms, and not 50. At 0.05 s every value is late. A tick of 0.0625 s makes 38% late before any computation.

`benchmarks.lanes`, one `disk` town from nothing, up to 2,048 lanes, 20 runs each. The standard error is 6 to 9%.

| Late values | Ticks, geometric mean | Slowest | The tick that gives this share on five real processes, s | Product, s |
| --- | ---: | ---: | ---: | ---: |
| 10% | 390 | 656 | 0.100 | 39 |
| 30% | 421 | 624 | 0.083, interpolated | 35 |
| 50% | 495 | Two over 900, counted twice | 0.074 | 37 |

So the optimum is flat, and the gain in seconds is about a tenth for this town, which is near the standard error. The earlier model had 1.57 instead of 1.27 for 50%.

## Options

| Option | Result |
| --- | --- |
| A fixed tick of 0.075 s | 13.3 ticks a second, with 45 to 48% late. The mean age of a value rose from 108 to 117 ms. |
| Ignore a high delay in the wave after a change | 0.080 to 0.086 s in a region of 29 agents, but a few losses raised it to 0.113 s. |
| The lower delay of the last two waves | In the test's model it cycles from 0.0625 to 0.075 s, because an old delay keeps lowering the tick. |
| **A decrease follows the last wave, and an increase the lower of two** | It settles. |
| Halving each change of under a quarter | 21 waves from 0.4 s to the optimum, in that model |
| **Halving each change of under 25 ms** | 13 waves, of which 7 to 0.1 s |
| A target of 1.35 ticks instead of 1.4 | 18 waves. It was tried because one town had 40% late. |
| Send times in the datagrams | Not built. With clocks that differ by half a tick, half of all values would always seem late. |
| Probes and echoes that are forwarded on arrival | Not built. Waves of 6 ticks took 417 ticks, and waves of 12 took 429, in the benchmark above at 30% late. |
| Ticks much shorter than the delay | Not built. At best a hop takes 69 instead of about 80 ms, for six times the CPU. |

A tick is now a multiple of 6.25 ms, because a step of 12.5 ms changes the late share by up to 60 points.

## Results

| Real, without spaces | Tick before, s | Late | Tick after, s | Late |
| --- | --- | --- | --- | --- |
| A random graph of 120 cells and 29 agents, on 8 processes | 0.092 to 0.098 | 6 to 14% | 0.078 to 0.081 | 21 to 28% |
| An overfull `sectors` town among 400 operators, 8,192 lanes | 0.097 to 0.103 | 6 to 17% | 0.088 | 21 to 35% |
| The last town of `hubs-disk` with 3,000 operators, which differed between the runs | 0.117 to 0.122 | 4 to 6% | 0.089 to 0.094 | 12 to 19% |
| Four or five towns of that night at once, at 80% of the CPU | 0.128 | 9% | 0.105 | 15% |

**On a saturated CPU** the agents of a process run in turn, so each region gets one tick in each round, whatever its size or age. In `linked-disk` with 3,000 operators, six to eight regions kept the
processes 90% busy, with 20 to 38% late. By the first table, that wastes 4 to 15% of the ticks. A longer tick would leave more than that idle. Starvation was not measured by itself.

A town's whole tick, frames included, costs 1.2 to 1.5 times as much at 8,192 lanes as at 1,024 to 3,000. So wide lanes also solve the most towns for each CPU second.

## What stands in the way

- The delay: 60 ms on average allow 16.7 hops a second, with no computation and no rounding to ticks.
- Agents that share a process tick in turn, and their datagrams leave at the end of the time slice. With 13 members in a process, that adds about 20 ms. A member with a process of its own does not pay it.
- The tree's links are the fastest ones, so the same target gives 12 to 40% late in different towns.
