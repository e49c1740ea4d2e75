# Linked towns

Status: built. It continues [soft-boundaries](soft-boundaries.md), whose repairs did not converge.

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
