# The cost of a town

A full town cost 130 to 818 CPU seconds, against a limit of 150. It is now cheaper for each second, but the hardest towns still miss the limit.

## Profile

Real processes, `town-disk` with seed 1 and no spaces, 25 s of py-spy samples.

| Part | Share |
| --- | ---: |
| The lanes' moves | 31% |
| Turning the neighbours' items into rows | 13% |
| Waves and the routing of items | 7% |
| ABT and counting, once the region is dense | about 1% |
| Outside the search: streams, runner, mesh, TLS, event loop | 48% |

The towns sent 6,000 to 8,500 frames a second, at 155 to 260 µs of total CPU for each. The idle path of [frames](frames.md) costs 50 µs
at best, so a town of 600,000 frames cannot go below 30 s, and one of 1.8 million not below 90 s. The aim of 50 s needs fewer ticks.

## Real processes

`town-cpu`, CPU seconds, one run each. `>` is a timeout, after 150 s (120 s in the rows marked †). The first two rows had 8 processes on
an 8-core machine. The others had 4, with two towns on the machine, which alone may save wake-ups. They also have the shorter path for an edge's rows,
and the last four have the scheduler's later changes. One town varies threefold between runs.

| Variant | Spaces | disk 1 | 2 | 3 | sectors 1 | 2 | 3 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | On | 162 | 173 | >238 | 272 | 297 | >294 |
| Before | Off | 53 | >194 | >222 | >277 | 244 | >292 |
| No edge weights † | Off | 71 | 134 | | >212 | 245 | |
| The same, 256 lanes † | Off | 96 | >156 | | >149 | 127 | |
| The same † | On | >149 | 102 | | >187 | >204 | |
| The same, 128 lanes, a first period of 67 s † | On | >222 | | | >252 | >296 | |
| Symmetric counts | On | 172 | 145 | >303 | >336 | 134 | 93 |
| Symmetric counts | Off | 117 | 65 | >278 | >320 | 211 | |
| The same, steps in alternate ticks, 25% replaced | Off | 71 | 80 | >153 | 119 | 90 | >192 |
| **Symmetric counts, 512 lanes, 30% replaced** | Off | 61 | 90 | >190 | 95 | 105 | >222 |

The default is the last row with the spaces on. That combination has no run here, and neither has any network of full size.

## Model

A synchronous C++ model, 24 towns of seed 1 (`disk` and `sectors`), 256 lanes, one run each. A figure is the geometric mean of the ticks.
An unsolved town counts as twice the limit of 1,000 steps. Two seeds of one variant gave 699 and 961, so smaller differences are noise.

| Without edge weights, waves of 8 ticks | Ticks |
| --- | --- |
| 256 lanes; 1,024 | 614; 485 |
| No selection | 1,928 |
| Waves of 4; 16 ticks | 727; 763 |
| No relative temperature; temperature 0.05 | 862; 760 |
| Tuple increment 4; 30 | 640; 903 |
| Tuple exponent 0.4; 1 | 833; 823 |
| Tuple decay 0; 0.003 | 572; 597. Kept, because longer runs would reach the cap. |
| A discount of 20% for the present channel | 1,042 |

| Waves of 13 ticks and selection 10 ticks late, as on real processes | Ticks |
| --- | --- |
| With edge weights; without them, and scored by the violations seen | 563; 706. So they stay. |
| Without them, 20%; 60% replaced | 632; 911 |
| Symmetric counts | 548 |
| Steps in alternate ticks | 3,167 |
| The same with symmetric counts | 699, 961 |

An evolution strategy over 21 parameters completed at most four generations, and showed no clear gain.

## Symmetric counts

Wrong guess: neighbours that take turns need fewer frames, with no other change. They solved 3 of 24 towns. A cell raised a tuple's weight only when its
next step saw the violation, and by then the neighbour had often ended it. So the two ends learned different weights. A cell now counts
what it causes at once. That changes nothing in a synchronous model. Late frames and the cells of one agent should break the symmetry in the same way,
but the real runs do not separate that gain from their noise.

Alternate ticks then needed about a quarter fewer steps, but up to 1.5 times the time and another constant. Not kept. They may win on saturated machines.

## Open

- A blocker whose tuple weight is above a tenth of the cap is now invited, however many others block. It is meant for le450_5c, and has no run there and no test.
- In two `sectors` runs a space was imported and the town stayed unsolved. The cause was not traced.
- The best cost also rises steadily in satisfiable towns, from 1,000 to 60,000 in 40 s. So the rule that lengthens the spaces' periods does not tell them from refutations.
- No constant was deleted.

## Not kept

The changes above are a84cbaf, which was reverted. Their gain on real processes was within the noise, and the invitation of lasting blockers had no test.
Together with the pacing of [agent-overload](agent-overload.md), they also left loss seed 29 without a verdict. That seed passes without either of the two.
One of its changes needs over half of the timeout, so the slow search behind it remains.
