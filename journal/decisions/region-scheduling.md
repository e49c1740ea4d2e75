# The start of regions, their waves, and one interface

Status: built. Towns start their regions after about two seconds of backtracking, and a wave costs three items for each agent. Forming the regions of 70 towns still takes 40 s of 32 cores.

## One interface

The scheduler drove five techniques with three timers. It now steps backtracking, counting and `HardRegions`, which holds min-conflicts, the regions and the suspension of backtracking.
An ordinary change never creates it. It has no `stop`, because nothing of it outlives the attempt. The boundary's rules moved out of the lanes into `regions/boundary.py`.

## When a region starts

A global attempt stalled at five times the work of a change, and then ran 20 ticks of min-conflicts, so that `tight` and `duplex` converge without regions. On five busy cores, the towns of a
`firstnight-disk` district started their regions after 13 to 23 s, and those of `hubs-sectors` after 18 to 71 s.

Backtracking alone, in `tests/support/search_network.py`: the cells that reach six dead ends.

| Input | With 12 constraints | Of which 80% are with operators of weight 16, at an agent under 512 |
| --- | --- | --- |
| `tight`; `duplex`, 5,000 operators | 9; 0 | 0; 0 |
| The 13 areas of `hubs-disk` and of `hubs-sectors` | Some in each, within 1 s | The same |
| The towns of `firstnight-` that backtracking does not solve | Some in each, within 2 s | The same |

So a cell with many neighbours of a comparable size stalls early. The same district then started its regions after 5 to 7 s, of which the first values take most.

- **Six dead ends were too few.** The small cities of `geographic` with 300 operators reach 12 within 3 s, and backtracking mostly solves them within 7 s. A region there showed the neighbours more of each list.
  The towns reach 18 after 1.5 to 3.2 s, so that is the threshold. On the code before first saves were batched, nine seeds then showed 24.9% of the lists against 23.8%: six are equal, and three long searches show 2 to 5 points more.
  The starts above were measured with six.
- **The disclosure on `geographic` is still higher than before this work, and no cause was found.** A run shows 20 to 26% if backtracking solves the city, and up to 38% if a region has to. The mean was 25.6% over 12 seeds,
  and is 29.6% over 9. Without the early start it is 33% over 7. A bisection with three seeds that had been low pointed at the batching of first saves, but that choice of seeds biased it.
- **Wrong guess: that test identifies a town.** `small-operators` has 165 cells with 12 constraints and six dead ends among 2,000 operators, and many pass it. Hence the threshold of 16, and the *tentative* region, which
  takes no sparse cell and ends unless it becomes dense.
- **Suspending backtracking in a tentative region** started min-conflicts and then ordinary regions among sparse cells, which is what the late stall is there to prevent. It was not kept.
  A plain pause had no such effect, and left 40% fewer reliable items in the first 3 simulated seconds. But the regions were then no further, and the runs to their completion did not finish, so it was not kept either.
- **An agent with channels to keep stalls at level 1.** A port on the air, whose cells have few constraints, started its region after 4 s instead of 16. Six simulated sparse networks of 300 to 1,500 operators,
  five of them with 1.5 to 100% of their channels random, took the same time within 8% at level 1 without min-conflicts. That was not run at full size.

## Min-conflicts stays

Simulated, one run each.

| Input | With it | Without it |
| --- | --- | --- |
| `GEOM40b` with 33 colours | 12.1 s, 498 channels shown | 16.6 s, 1,608 |
| `DSJC125.1` with 5 colours | 12.9 s | 10.4 s |
| `small-operators`, 200 operators, after 30 CPU seconds | 16 s simulated, one region | 13 s, 20 regions |
| `very-tight` with 600 operators, and two networks on the air | It never starts | |

It is also all that converges after a [divergence](divergence.md). Towns no longer wait for it. The spaces and counting were not ablated here.

## Waves

A wave sent a probe of 4 to 16 kB over every link of a region, about 16 for each agent of a town, and to every neighbour that it invited.

| Change | Effect |
| --- | --- |
| A wave runs over the previous wave's tree and the new links | Two probes and one echo for each agent. In a clique of 12 that is 22 probes instead of 132. |
| Only a probe that can start a wave has the lanes' sources | One large probe for each agent, and none for a neighbour outside the region |
| A new tree after every change of the members | Up to half of a town's waves still ran over all links, because it keeps admitting single cells. |
| **A new tree after growth by a quarter, or a lost link** | No effect on the time of an 18-seed test, within its noise |
| A cluster with constant members invites a cell that has refused only every eighth wave | The same |

The tree made two faults worse, and both are fixed. The subtree of a restarted agent received the lost wave 13 s late and so timed out after the others: that agent's neighbours now use all their links.
And a stale probe could link an agent that had no member, which cost two wave timeouts: it now declines the wave.

Not built: handling a probe on arrival instead of at the next tick. On a saturated CPU the delay is about a tick anyway, and each arrival would cost a step.

## Where the CPU goes while regions form

Seven simulated `linked-sectors` towns, which are in seven regions after 5 s.

| Seconds | CPU seconds | Lanes | Counting | Backtracking | Probes | Requests of counting |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 2.5 | 20 | 18% | 23% | 14% | 30,080 | 5,963 |
| 2.5 to 6 | 45 | 50% | 14% | 4% | 39,819 | 10,233 |
| 6 to 9 | 35 | 61% | 3% | Under 1% | 15,261 | 1,175 |

The sparse members of a cluster were left as they are. They mostly belong to the agents of its dense cells, and a member at rest now sends nothing.
