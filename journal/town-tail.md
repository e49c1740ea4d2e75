# The hardest towns

This continues [town-cost](town-cost.md). Most rows without a verdict came down to one full town that the lanes did not solve.

"Model" figures are ticks in a throwaway synchronous Numba model of the move rule, with separations only, waves of 12 ticks and 10 to 18% of the
values a tick late. A figure is a geometric mean, in which an unsolved run counts as twice the limit. Repeats of one variant differ by up to 1.5 times, even at 40 runs.
"Engine" figures are simulated seconds from `tests/search/network.py`. Tuning used `disk` and `sectors` towns of seeds 1 to 7 and 11.

## Diagnosis

| Suspect | Finding |
| --- | --- |
| The frozen boundary is unsatisfiable | Not the cause for towns alone: the region was the whole town, and those are satisfiable by construction. Embedded towns were not checked with CaDiCaL. |
| A solution is not adopted | Not seen. In the traces, a lane of cost 0 was adopted within three waves. |
| The spaces take the time | In part. On real processes the tick grew from 0.125 s to 0.2 to 0.4 s in their periods, and took about 30 s to return. Not changed. |
| The lanes stagnate | Yes, from a fault: see the next section. |
| The town is hard for the move rule | Yes, for about one `disk` town in six. The third town of seed 1 is unsolved after 3,300 ticks in most runs of every variant. |

## The two ends learned different weights

The model solved `town-sectors` seed 1 in 190 to 531 ticks in six of six runs. The engine had not after 70 s in five of five, and its costs rose to a million.

A cell kept one row of tuple weights for each *mask* of its own channels. Under a separation of 2 or 3 and short lists, several channels of a neighbour have the same mask.
That row counted the violations of all of them, and the neighbour counted each separately. A weight grows as the count to the power 3.3, so the copies differed severalfold.
One cell then kept causing a conflict that the other kept escaping. The earlier models had a row for each channel, so they never showed it.

| Rows | Engine, seconds | Model, ticks |
| --- | --- | --- |
| For each mask | Over 70, five runs | Over 1,000, four runs |
| For each mask, and a mover counts what it causes | | 414 to 806 |
| For each channel | 40 to 46, four runs | 190 to 531 |
| **Both** | 40, one run | 215 to 392, with two other constants changed |

The second rule is the symmetric count of [town-cost](town-cost.md). On the hard towns it lowered the largest weight from 94,000 to 3,200, and the ticks from 1,079 to 880.
The copies still differ by up to 30%: a cell that has just moved does not count a collision with a neighbour that moved in the same tick.

The same commit keeps an earlier rewrite of the arrays, which reads only bit masks in a lane without a conflict. A simulated minute of one town took 53 CPU seconds, against 56 to 66. That is one run.

## A shared weight for each edge

A conflict in a full clique moves over hundreds of tuples, so each tuple's weight rises slowly. An edge's weight rises for all of them.

| Model, 384 lanes, hard `disk` towns | 24 runs | 36 | 40 | 40 |
| --- | ---: | ---: | ---: | ---: |
| Without | 974 | 1,219 | 1,663 | 1,124 |
| Increment 0.3 | 702 | 906 | 785 | 984 |

Increments of 0.1, 0.6 and 1 gained less or nothing. Caps of 30 and 300 did not differ.

## Restarts

Runs of the hardest towns end either within 700 ticks or very late. Model, 768 lanes, runs that were unsolved at tick 1,100, and how many of them were solved by 3,300:

| Restart every 1,100 ticks | First set | Second set |
| --- | ---: | ---: |
| None | 5 of 23 | 10 of 17 |
| One value for all lanes, no weights kept | 7 of 23 | |
| **A random value for each lane, the edges' weights kept** | 11 of 23 | 15 of 17 |

Every 600 ticks gained nothing, and every 360 lost. Keeping the tuple weights was far worse: 18 of 21 unsolved, against 9. Resetting only the weights gained nothing.
The root counts the restarts in the plan, because a member that missed one would keep other weights than its neighbours. Cities are excluded without a measurement.

## No gain

Model, 24 to 36 runs each, against the variant of its batch.

| Result | Variants |
| --- | --- |
| Within the noise | Moves without a conflict; a tabu on the last channel; a lower probability for worsening moves; a bit that says whether a cell can escape; a bias by the mean over all lanes; seen violations in the score; scores that span waves; shorter waves; no decay; no cap on the rate |
| Worse | Penalties for channels, shared or in a lane; a bias for or against the present channel; no weights in a lane, or none of their decay; no relative noise; unweighted scores; over half of the lanes replaced; more copies of the best lanes; islands; counting the best lanes more |

Four generations of an evolution strategy over 23 parameters, 1,024 runs, gained nothing. The return to the committed channel does not make a town harder: 929 ticks from an on-air plan, and 893 from nothing.

The constants were not halved. Each one that was removed alone either cost ticks or guards a case that the model lacks, and this work added three.
