# Refuting a full town with one cell too many

Status: adopted. The aim of 60 s is met in some towns only.

## Problem

Only the [concurrent spaces](search-spaces.md) can refute a town whose core is no overfull clique. The reduced cores of `excess-sectors` have 7 to 57 cells,
and cost CaDiCaL 700 to 37,000 conflicts. Those of `excess-disk` have 11 to 17 cells, and cost 8,000 to 17,000. Counting refuted five of six disk towns
in about a second. The sixth has only cliques that are exactly full.

The spaces ran in short periods, whose length depended on the lanes' best cost. Their first order knew nothing of the core.

## What starts the spaces

The lanes' best cost does not tell an overfull town from a hard one: both can stay near zero for hundreds of ticks. So the only evidence is time.
The spaces start once and stay on.

| Start | Result |
| --- | --- |
| After 50 ticks | The weights do not yet mark the core: 467 ticks in the model below, against 384. |
| After 100 ticks in every region | The spaces took 164 of about 500 CPU seconds in a satisfiable port, and its tick grew from 0.14 to 0.4 s. On four cores it timed out at 150 s, and took 72 s without spaces. |
| After 100 ticks, doubled in a cold solve and on a busy CPU, and times the square of the size above 160 cells (chosen) | A change in a town starts them as early as before. A port is solved before they start. |

[Coupled regions](coupled-regions.md) adds the wait while a global attempt lacks CPU time.

## Order

A C++ model of 1,024 spaces, which is not in the repository. A figure is the geometric mean of two runs on each of four `excess-sectors` towns. Differences
below a fifth are noise.

| Variant | Ticks | Nogoods |
| --- | ---: | ---: |
| Activity starts from the number of constraints | 458 | 214,000 |
| Activity starts from the lanes' edge weights after 100 ticks (chosen) | 384 | 121,000 |
| That, and a nogood of over eight literals is dropped when a new order displaces it (chosen) | 358 | 105,000 |
| A greedy order, in which each cell is the most connected to those before it | 452 | 155,000 |
| The reason for a value is chosen by the weights | 442 | 148,000 |
| A cell may choose while one neighbour above it has no value yet | 360 | 214,000 |
| All values restart at each round | 481 | |
| Only the 60 heaviest cells take part | 655 | |
| At most eight nogoods for each cell and tick | 1,034 | |

Other bases and decay factors of the activity, a continuous mix of the weights, and other shares for a nogood's author gained nothing. Longer rounds were worse
in the product. The restriction to the heaviest cells was the wrong guess with the highest cost: it can exclude a cell of the only small core.

A second wrong guess was that the spaces also solve hard satisfiable towns. The model solved nine of ten in 200 to 460 ticks. The product solved neither of two
hard disk towns in 45 s and 270,000 nogoods.

## Cost of a step

- A cell sends only the spaces whose values changed, in a datagram.
- A channel that all neighbours in the region have been sent needs no disclosure budget, so the spaces use what the lanes have shown.
- The audit evaluates a dead end directly, and calls the solver only for other steps.

A nogood still costs about 450 µs of CPU over all agents and 370 bytes of log, and is received about five times, because each new order moves it. The store takes
12 to 16% of the CPU. Sequential keys for the log's rows would reduce that, and were not built. The busiest agent has 5% of the load, so more cores help.

## Results

Simulated seconds for the change, with 128 lanes and a round trip of 100 ms.

| Model | Seconds, by seed | Nogoods |
| --- | --- | --- |
| Sectors | 26, 35, 35, and one undecided at the CPU limit after 39 | 66,000 to over 255,000 |
| Buildings | 8, 15, 17 | |
| Shadowing | 1.3 by counting, 20, and one undecided at the CPU limit after 25 | |
| Disk | About 1 by counting in five, and one undecided at the CPU limit after 31 | Over 495,000 in that one |

Of the public instances, `2-Insertions_3` took 41 instead of 42 simulated seconds, `mug88_1` 23 as before, and `GEOM40b` with 32 channels 44 instead of 61.

Real processes on 8 cores, with 400 operators, the reference WAN and a seed that no tuning used. Four such runs shared one machine.

| Model | Seconds | CPU seconds |
| --- | ---: | ---: |
| Buildings, as a change | 20 | 51 |
| Shadowing, as a change | 38 | 129 |
| Sectors, as a change | 90 | 270 |
| Sectors, in a first night | 90 | 286 |
| Disk, as a change | Undecided when stopped at 120, after 370,000 nogoods | 410 |

The lanes take most of that CPU time, because they run at full width beside the spaces. On four busy cores, a sectors town took 206 s in a first night.
No run has shown that the hardest disk towns meet 600 s.
