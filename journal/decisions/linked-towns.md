# Linked towns

Status: built, and not enough: neither `linked-` network of 20,000 operators has a verdict in 600 s. It continues [soft-boundaries](soft-boundaries.md), whose repairs did not converge.

## The problem

`linked-disk` had no verdict at 20,000 operators, with 130 to 155 conflicts between towns from 100 s on. A network of 4,000 operators and 14 towns on seven cores
showed the same, with the root's plan of every wave and every completion logged. It had three causes.

| Cause | Evidence |
| --- | --- |
| A repair gave up before it had searched. | Repairs moved 0 to 6 cells and left 3 to 5 violated edges. A soft edge cost 12, and the weights inside a town pass 12 within two waves. |
| Two running repairs could not merge. | A needed cell went to the larger region, and its own region took it back by its greater support. The smaller region kept a hard edge that it could not satisfy. One stayed at 93 to 98 cells and a cost of 5 to 124 for 40 waves. |
| Completions that had to fail took the CPU. | A completion moves every linked town on its way, and fails at the first unsolved one. At full size 1,100 members started ten a second. A wave took 4.5 s with 30 open towns, against 2.8 s with all 70 before those completions. |

**Wrong guess: linked towns are hard to fit together.** A MaxSAT solver that repairs one town after another, with the other towns fixed, removed all 55 conflicts of those 14 `disk` towns in one pass.
The 34 conflicts of 14 `sectors` towns took two.

## The model

A throwaway synchronous C++ model has the lanes' move rule, waves of 10 ticks, and no rural cells. A merge takes the whole other town at once. A *step* is one cell's tick.
Each figure is one run of the 70 towns of `linked-disk`, from nothing.

| An edge to a solved cell, at 1,024 lanes | Seed 1: waves; thousands of steps; merges | Seed 2 |
| --- | --- | --- |
| Soft at 12, as before | 68; 1,759; 37 | Stopped |
| Hard until its weight is 300, then soft at 0 | 107; 2,264; 12 | Over 240; 2,574; 8 |
| Hard until 300, then soft at 12 | 85; 1,650; 3 | 100; 2,063; 6 |
| Hard until 3,000, then soft at 12 | 67; 1,532; 0 | 153; 2,260; 2 |
| Hard until 300, then soft at 100, which a first search uses too | 80; 1,399; 2 | 83; 1,439; 0 |

| At 512 lanes | `disk`, seed 2 | `sectors`, seed 1 |
| --- | --- | --- |
| Hard until 300, then soft at 100 | 102; 1,846; 2 | Over 200; 2,647; 7 |
| **Soft at 100 from the start** | 72; 1,537; 1 | 198; 2,747; 14 |
| Soft at 1,000 | 137; 1,807; 5 | Over 200; 3,513; 11 |

So a higher soft weight does as well as a phase with hard edges, and needs no new state. Without merges, most variants ended with two towns that passed one conflict back and forth.
These gained nothing beyond the noise: no restoring, no selection by retunings, one end repairing at a time, and a weight that grows with each failure.

**Wrong guess: the model's totals may be fresh.** The first version kept the weight of 100 for 15 waves, which the model found enough. The product then merged regions of 621 and 806 cells.
With totals that are one wave old and 40% late frames, the model did too: the largest region had 779 cells in one of six runs of 14 towns, against at most 308 with 30 waves.

| That model at 256 lanes, with 30 waves at 100 | Thousands of steps; cells of the largest region. `disk` 1 | `disk` 2 | `sectors` 1 |
| --- | --- | --- | --- |
| A merge after two failed repairs | 3,871; 340 | 5,594; 1,251 | 5,619; 468 |
| **After four** | 3,397; 271 | 3,686; 191 | 5,054; 192 |

The last two inputs had not converged after 260 waves under either rule. The product has 1,024 to 8,192 lanes.

## The rules

| Rule | Reason |
| --- | --- |
| An edge to a solved cell costs 100, for one wave for every three cells of the region. | The weights of a small clique never reach 100, so a constant time delayed its failure. |
| A needed cell needs the rest of its result, and no region takes it back by support. | A merge then takes a few waves, and cuts no town in two. |
| An edge does not bind while a larger region has its other cell. While a smaller one has, that end has not failed yet. | The region would otherwise be unsatisfiable, or merge with a town that is about to give way. |
| A violated edge to a cell in its first search is no failure. | That channel is arbitrary, and the edge costs nothing. Half of the violated edges of an early repair are such edges. |
| A region needs one more failed repair for every 60 cells. | See the last table. A contradiction that spans two towns is merged later by the same factor. |
| The limit of a completion's wait doubles up to an eighth of a second for each member, from 16 to 128 s. A commit that changes a neighbour's end resets it. | The earlier limit of 256 s had no reset, and delayed the last completions. |
| The wait has a truncated exponential density. | Before, one draw in 148 was 0. Each failed completion makes hundreds of members draw again, so it started the next one at once. |

The gain of each rule was not measured alone in the product. A completion that waits at an unsolved cell, and does not fail, was not built. It would hold up the members of a solved town beside an undecidable one.

## Results

Real processes under the reference WAN, from nothing, one run each. Every solution was verified. The runs of 4,000 operators have seed 1, which was tuned on, and six agent processes on seven cores of a busy machine.

| Version | Input, 4,000 operators | Result |
| --- | --- | --- |
| Before | `hubs-sectors` | 145 s |
| Before | `linked-disk` | Stopped at 150 s, with repairs of 98, 270 and 366 cells that were stuck |
| Hard edges until a weight of 1,000 | `linked-disk` | Stopped at 200 s. The search had ended at 190 s. |
| Hard edges until 300, then soft at 12 | `linked-disk` | 166 s |
| Soft at 100 for 15 waves | `linked-disk` | Stopped at 300 s, with a region of 806 cells |
| Soft at 100 for 30 waves, and later merges | `linked-disk` | 333 s, with five processes that shared their cores with tests. The largest region had 178 cells. |
| The rules above | `linked-sectors` | Stopped at 420 s. One town's first search ended at 398 s, and three repairs were open. |
| Before | `port-copies` | Stopped at 240 s, with four of six ports solved |

The model chose the soft weight over the hard edges. The product's fastest run had the hard edges, and these single runs do not decide between the two.

| Version | Input, 20,000 operators on 32 cores | Seed | Result | CPU s |
| --- | --- | --- | --- | --- |
| Soft at 100 for 15 waves, and the earlier completions | `linked-disk` | 105 | Stopped at 300 s, with 12 repairs of up to 693 cells | |
| | `linked-sectors` | 105 | Stopped at 330 s, with 7 first searches and 16 repairs | |
| 8b8b1218, with the rules above and [restarted lanes](restarted-lanes.md) | `hubs-sectors` | 9021 | 359 s; the median was 25 s | 9,355 |
| | `firstnight-disk`, on a host that withheld CPU time | 9022 | 339 s; 99% in 16.7 s | 4,285 |
| | `linked-disk` | 9023 | Stopped at 600 s, with 1,213 undecided | 16,250 |
| | `linked-sectors` | 9024 | Stopped at 600 s, with 1,343 undecided | 16,062 |
| | `port-copies` | 9025 | Stopped at 223 s, with 446 undecided | 5,936 |

The runs of 8b8b1218 were not traced, so the effect of the rules at full size is unknown.

## Ports

A port alone, in `benchmarks.lanes` with 512 lanes and 25% late frames, took 600, 880 and 992 ticks, and three others over 1,400. Most reach one conflict after about 450 ticks and then keep it.
That is usually a broken tie, whose two cells each have free channels but no common one. Restarts did not end it, because each cell returned to the channel that fitted its neighbours' previous values.
[Restarted-lanes](restarted-lanes.md) fixed that. A port of 320 cells or more never restarts.

A C++ model of the ties needed about 1,100 ticks at 256 lanes. An evolution strategy over 20 parameters, with about 2,000 runs, went from 1,050 to about 900, which is within its noise.
A weight for each channel of a tie was worse, and following a broken tie at random gained nothing clear. No constant was changed.

## Open

- Failed completions still take the CPU. With only three regions open, `linked-sectors` at 4,000 operators started two a second, and a wave took 2 to 3.5 s where 1 s is possible. A longer wait does not remove the cause.
  The search could tell a member that a linked town is unsolved, or the leader could admit one moving completion at a time.
- Members that wait start attempts of their own, which search solved towns again and run the spaces at once.
- From nothing, the spaces of a town start after about 40 waves and double the wave time of all towns. Those of ports tripled it.
- The cells of a repair's result join without an invitation only where a probe reaches them after the region has 8 cells, so some repairs stay partial.
