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

## Confirmation

Real processes, `town-cpu`, two processes on two cores of an overloaded machine, one run each, on unseen seeds. CPU seconds; `>` is a timeout after 160 s.
"Before" is the same revision with the three changes above reverted.

| Kind | Seeds | Before | After |
| --- | --- | --- | --- |
| `disk` | 41 to 44 | 167, 102, 111, 125 | >199, 138, 93, >207 |
| `sectors` | 41 to 44 | >237, 87, 129, >277 | 86, 67, 92, 86 |
| `buildings`, held out | 41 to 43 | 173, 90, 184 | 83, 35, 66 |
| `shadowing`, held out | 41 to 43 | 86, 187, 206 | 81, 125, 75 |

`disk` was worse in three of four. The engine did not repeat that: in 14 pairs of runs on `disk` seeds 4 to 6, 11 and 41 to 44, without spaces, it solved 14 within 100 s, against 7 before.
The cause of the difference is open. No run of either table reached a restart, so only the model supports restarts.

| Other real runs, 4 cores unless stated | Result |
| --- | --- |
| le450_15b; the FCC problem that ends in `_107` | 94 s; 127 s. Earlier runs on 8 cores took 112 to 237 s, and 71 s to a timeout. |
| `onair-disk`, 4,000 operators, seed 41 | 94 s |
| `additions-disk`, 4,000 operators, seed 42 | At most 11.5 s, median 10.1 s |
| `additions-disk`, 5,000 operators, seed 1 | 7 of 9 decided, 420 s after the last was submitted. On 8 cores and without restarts, 8 of 9 after 150 s. |
| `excess-sectors`, seed 3, 3 cores | Stopped undecided after about 200 s, before and after the first change. The lanes' costs rise in both, so the spaces' periods still grow. |

## Large cities never finished

This was found on held-out kinds. A region of over 520 cells counts as full after 15 s. Its lanes are then far from a solution, but better than the candidate:
84 conflicts against 196. So it handed over, ended, and lost its weights and its size limit. The candidate soon had 200 conflicts again, and the cycle repeated about every 50 s.

A full region now hands over only below a quarter of the candidate's conflicts, and otherwise grows. The factor is from those traces, and no other was tried.

| One city among 2,000 operators, seed 41 | Before | After |
| --- | --- | --- |
| `shadowing`, 4 cores | No verdict in 300 s, six cycles | 275 s, in one region of 700 cells |
| `buildings` | No verdict in 240 s on 4 cores, three cycles | No verdict in 170 s on 8 cores, in one region of 749 cells whose costs still rose |

No run of a corridor or a tight network reached this rule, before or after.
