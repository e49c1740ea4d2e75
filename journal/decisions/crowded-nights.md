# Crowded first nights at full size

Status: partly met. Ports, linked towns and full towns from nothing now get a verdict within 600 s, on one seed each. **`very-tight` does not, and only `firstnight-sectors` and the withdrawal meet their target for the last verdict.**

This entry has the runs of 20,000 operators. Each change's own gain is in [idle-spaces](idle-spaces.md), [tick-length](tick-length.md), [tick-cost](tick-cost.md), [mobile-conflicts](mobile-conflicts.md),
[port-ties](port-ties.md), [waiting-completions](waiting-completions.md) and [diverged-networks](diverged-networks.md), on smaller inputs. [slow-additions](slow-additions.md) traces a miss.

## Problem

On 0.7.0, a night with 40 towns took 218 and 301 s, of which 94% was the tail after 90% of the operators. With 160 cores instead of 32 it took 365 s. `port-copies` and `linked-sectors` had no verdict in 600 s on either.
So the work went to the last areas: their rounds, their tick, and the spaces and completions that competed with them. No run here needed more than one machine.

## Every run

All have real processes, the reference WAN and 32 cores, and every solution was verified. No seed was tuned on. *Withheld* is the CPU time for which the virtual machine waited for its host, where that is known.

| Input | Seed | Revision | 50%, s | 99%, s | All, s | CPU s | Withheld, s |
| --- | --- | --- | ---: | ---: | --- | ---: | ---: |
| `port-copies` | 9200 | 6b594353, with half of the changes | | | Stopped at 300 | 7,358 | 1,753 |
| `linked-sectors` | 9200 | The same | | | Stopped at 300 | 9,449 | 215 |
| `hubs-disk` | 9200 | The same | | | Stopped at 300 | 7,530 | 20 |
| `port-copies` | 9201 | d03f035f | 26 | 180 | 218 | 5,651 | 114 |
| `firstnight-disk`, with 1,094 cells retuned | 9201 | d03f035f | 14 | 17 | 255 | 4,756 | 46 |
| `very-tight` | 9201 | d03f035f | 198 | | **1,049 undecided at about 600** | 17,971 | 170 |
| The same | 9201 | 0.7.0 | 162 | | **577 undecided at about 600** | 18,117 | 167 |
| `linked-disk`, on 28 cores beside small tests | 9202 | 7b9b50ff | 25 | 331 | 336 | 6,522 | |
| `hubs-disk` | 9202 | 7b9b50ff | 20 | 144 | 388 | 5,236 | |
| `linked-sectors` | 9202 | c4da8d3a | 115 | 443 | 496 | 12,185 | 217 |
| `firstnight-sectors`, with 1,023 cells retuned | 9202 | 7b9b50ff | 11 | 16 | 71 | 1,224 | |
| `country-sectors` | 9202 | 7b9b50ff | 19 | 115 | 135 | 3,545 | |
| The changes of `withdrawal-sectors`, with 24,103 cells retuned | 9202 | 7b9b50ff | 8 | 38 | 83 | 2,742 | |

Only `very-tight` and the easy night were compared with 0.7.0 on the same seed. The others' "before" is from other seeds, and one town's luck moves a night by minutes.
`firstnight-disk` took 339 s on 0.7.0, so its gain is not shown. `country-disk`, `hubs-sectors`, `port-tables` and `additions-disk` have no run at this size, and the others lack two of their three seeds.
The first three runs were stopped too early to compare them with the later ones.

**Breakout's gain did not show on real processes.** It halves the time in its model and in the engine, but on this seed both versions saturated the CPU to the end, and the new one decided fewer operators, later.
It stays because one pair cannot outweigh those, and its later checkpoint should go if further pairs agree. The run was not traced. The hubs may have split between a solution and its mirror image, as in [search-breakout](search-breakout.md).

The easy night is `medium` with 1,500 mixed changes at 100 a second, on seeds 9210 to 9212, alternately:

| | First night, s | p50 of the changes, s | p99, s | CPU s | Cells that the changes retuned |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 17.5, 13.3, 13.7 | 0.148, 0.144, 0.146 | 0.55, 0.66, 0.76 | 629, 510, 539 | 120, 134, 451 |
| d03f035f | 15.7, 14.3, 14.7 | 0.146, 0.145, 0.147 | 0.77, 0.66, 0.99 | 594, 559, 566 | 164, 217, 320 |

The host withheld CPU time in the first pair. In the other two, the night is 1 s slower and takes 5 to 10% more CPU time, which [tick-cost](tick-cost.md) traces to the bug fixes. The p99 is higher in two pairs of three.

## Where the time goes

The limit is 5.6 s outside the towns, and about 85 s for a hard `disk` town at 20 ticks a second ([performance](../../docs/performance.md#the-roofline)). These two nights took about four times that.
`benchmarks.timeline` made the tables. A process stands for a machine, and the shares are of the event loops' time.

### `hubs-disk`, 388 s

| Seconds | 50% of operators | 90% | 99% | Last | 50% of processes | 90% |
| --- | --- | --- | --- | --- | --- | --- |
| Document saved | 2.0 | 3.5 | 3.9 | 4.1 | 4.0 | 4.0 |
| First frame sent | 5.9 | 6.7 | 7.0 | 7.4 | 7.0 | 7.1 |
| Last vote sent | 11.4 | 137.7 | 385.4 | 388.5 | 387.9 | 388.3 |
| Epoch applied | 19.5 | 141.6 | 385.9 | 388.2 | 387.9 | 387.9 |
| Verdict read | 20.3 | 22.2 | 144.0 | 388.4 | 386.3 | 386.7 |

| Seconds | Search | Protocol | Sending | Disk | Waits for a core | For neighbours | For the decision | No work | Cores: busiest loop | Commit threads | Coordinator | Launcher |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.0 to 38.8 | 34% | 28% | 17% | 3% | 17% | 0% | 0% | 2% | 0.80 | 3.55 | 0.53 | 0.10 |
| 38.8 to 77.7 | 41% | 27% | 19% | 2% | 10% | 1% | 0% | 0% | 0.92 | 1.68 | 0.56 | 0.12 |
| 77.7 to 116.5 | 34% | 19% | 23% | 2% | 6% | 15% | 0% | 0% | 0.92 | 0.80 | 0.61 | 0.13 |
| 116.5 to 155.4 | 14% | 23% | 16% | 5% | 6% | 36% | 0% | 0% | 0.68 | 1.43 | 0.72 | 0.12 |
| 155.4 to 194.2 | 5% | 6% | 7% | 1% | 0% | 81% | 0% | 0% | 0.33 | 0.13 | 0.29 | 0.04 |
| 194.2 to 233.0 | 9% | 5% | 9% | 0% | 0% | 76% | 0% | 0% | 0.44 | 0.10 | 0.24 | 0.04 |
| 233.0 to 271.9 | 4% | 5% | 6% | 1% | 0% | 84% | 0% | 0% | 0.29 | 0.10 | 0.31 | 0.04 |
| 271.9 to 310.7 | 3% | 5% | 5% | 1% | 0% | 85% | 0% | 0% | 0.25 | 0.10 | 0.33 | 0.04 |
| 310.7 to 349.5 | 5% | 6% | 6% | 1% | 0% | 82% | 0% | 0% | 0.30 | 0.15 | 0.35 | 0.04 |
| 349.5 to 388.4 | 6% | 7% | 7% | 1% | 0% | 78% | 0% | 0% | 0.38 | 0.19 | 0.30 | 0.04 |
| Total 0.0 to 22.2 | 24% | 32% | 16% | 4% | 21% | 0% | 0% | 3% | 0.74 | 4.99 | 0.57 | 0.05 |
| Total 22.2 to 388.4 | 15% | 12% | 11% | 1% | 3% | 57% | 0% | 0% | 0.52 | 0.57 | 0.41 | 0.07 |

CPU seconds: lanes 1199, protocol 1018, network 876, runner 497, threads 320, kernel 269, backtracking 260, spaces 257, coordinator 164, injection 123, regions 103, http 94, launcher 27, probe 19, store 10.

The tail after 90% of the operators is still 94%. The machine is saturated until 120 s, and 99% are decided at 144 s. From then on the processes wait for their neighbours four fifths of the time.
No fault was injected. The last voters are those of one commit that spans several towns and their rural neighbours. Which town held it was not traced.

### `linked-disk`, 336 s

| Seconds | 50% of operators | 90% | 99% | Last | 50% of processes | 90% |
| --- | --- | --- | --- | --- | --- | --- |
| Document saved | 2.4 | 4.8 | 5.5 | 5.6 | 5.6 | 5.6 |
| First frame sent | 8.0 | 9.2 | 9.8 | 10.2 | 9.9 | 10.1 |
| Last vote sent | 15.6 | 228.6 | 330.0 | 335.3 | 333.8 | 335.2 |
| Epoch applied | 25.1 | 326.5 | 331.8 | 335.5 | 334.5 | 335.4 |
| Verdict read | 25.4 | 27.8 | 330.9 | 335.9 | 334.7 | 335.5 |

| Seconds | Search | Protocol | Sending | Disk | Waits for a core | For neighbours | For the decision | No work | Cores: busiest loop | Commit threads | Coordinator | Launcher |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.0 to 33.6 | 26% | 31% | 15% | 8% | 19% | 0% | 0% | 2% | 0.73 | 4.02 | 0.55 | 0.06 |
| 33.6 to 67.2 | 47% | 23% | 19% | 1% | 10% | 0% | 0% | 0% | 0.93 | 0.96 | 0.46 | 0.16 |
| 67.2 to 100.8 | 41% | 27% | 19% | 2% | 11% | 0% | 0% | 0% | 0.91 | 1.42 | 0.55 | 0.14 |
| 100.8 to 134.3 | 42% | 28% | 19% | 2% | 9% | 1% | 0% | 0% | 0.93 | 1.05 | 0.59 | 0.14 |
| 134.3 to 167.9 | 33% | 27% | 22% | 2% | 8% | 8% | 0% | 0% | 0.94 | 0.74 | 0.70 | 0.18 |
| 167.9 to 201.5 | 37% | 20% | 24% | 0% | 5% | 14% | 0% | 0% | 0.96 | 0.19 | 0.67 | 0.16 |
| 201.5 to 235.1 | 22% | 24% | 19% | 3% | 7% | 25% | 0% | 0% | 0.84 | 0.96 | 0.70 | 0.16 |
| 235.1 to 268.7 | 11% | 13% | 13% | 2% | 1% | 61% | 0% | 0% | 0.50 | 0.25 | 0.64 | 0.13 |
| 268.7 to 302.3 | 11% | 13% | 13% | 1% | 1% | 61% | 0% | 0% | 0.51 | 0.13 | 0.61 | 0.14 |
| 302.3 to 335.9 | 11% | 15% | 12% | 3% | 1% | 58% | 0% | 0% | 0.57 | 0.47 | 0.67 | 0.12 |
| Total 0.0 to 27.8 | 22% | 32% | 15% | 9% | 20% | 0% | 0% | 2% | 0.70 | 4.50 | 0.55 | 0.05 |
| Total 27.8 to 335.9 | 29% | 21% | 18% | 2% | 6% | 25% | 0% | 0% | 0.78 | 0.70 | 0.62 | 0.15 |

CPU seconds: lanes 1920, protocol 1350, network 952, runner 548, threads 342, backtracking 314, kernel 274, coordinator 206, regions 177, http 175, injection 139, launcher 47, spaces 42, probe 24, store 12.

The 70 towns saturate 26 processes for 200 s, and the lanes have under a third of the CPU time. Linked towns commit together, so over 1% of the operators wait for the last one.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A hard town's rounds | About one `disk` town in fifteen is solved in one restart of eight. Only more lanes helped, and 8,192 take 64 kB/s for each cell and neighbour ([mobile-conflicts](mobile-conflicts.md)). |
| The tick | 11 to 13 a second on real processes, against a limit of 16.7 at a mean delay of 60 ms ([tick-length](tick-length.md)) |
| The CPU time of a tick | Ten times its roofline, with no function above 5% ([tick-cost](tick-cost.md)). It bounds the first 120 to 200 s. |
| Rigid linked towns | They merge into regions of several towns ([waiting-completions](waiting-completions.md)). |
| `very-tight` | The inference that made 0.2.0 fast sent quantiles of channel lists, which P5 forbids ([diverged-networks](diverged-networks.md)). |
