# Calibrating the workloads

A loose network never backtracks, so the generator has to produce hard ones, and no easier than those of the
preliminary search study. The study gives channel counts, domain sizes, distances, Chung-Lu weights and "about 4.5 cells
per operator". It does not say how cells are spread over operators, and that decided the difficulty.

All figures are single runs at 20,000 operators, in CPU seconds, on a shared 32-core virtual machine whose load average
was up to 70. `python -m benchmarks.central SCENARIO` runs the same solvers.

## Final settings

| kind | greedy failures, seeds 1 / 2 | CaDiCaL encode, seed 1 | CaDiCaL search, seeds 1 / 2 | study's search | min-conflicts, seed 2 (wall) |
| --- | --- | --- | --- | --- | --- |
| loose | 0 | 7.6 | 0.9 | 0.3 | 1.3 (seed 1) |
| medium | 525 / 567 | 6.9 | 50 / 60 | 66 | 1.4 |
| tight | 7,055 / 7,229 | 2.4 | 7.8 / 11 | 14 | 8.6 |
| very-tight | 9,224 / 9,136 | 4.1 | 107 / 98 | 262 | over 20 |
| small-operators | 8,058 / 8,056 | 2.3 | 20 / 21 (seed 3: 22) | | over 20 |
| duplex | 11,118 / 11,151 | 12 | 58 / 50 | | over 20 |
| geographic | 918 / 898 | 4.4 | 158 / 109 | | 2.3 |

A greedy failure is a cell with no conflict-free channel when cells are assigned once, by descending degree.

CaDiCaL is faster on the three harder levels than in the study, by up to 2.7 times. The study's generator and encoding no
longer exist, so the cause is not established. Our encoding omits at-most-one clauses where they are redundant. On an
earlier version of the generator, adding them changed the search from 5.4 to 13 s on tight, from 13 to 21 s on
very-tight, and from 24 to 20 s on medium.

**Weighted min-conflicts in plain Python beats CaDiCaL by far on medium and geographic.** Planted instances favour local
search, so a comparison with CaDiCaL alone would flatter any solver that uses it.

## Cells per operator

| law | medium | tight | very-tight |
| --- | --- | --- | --- |
| proportional to the square root of degree, distances biased low by rejection | 29 | 9.0 | 30 |
| the same, accepted distances uniform | 24 | 5.4 | 13 |
| independent of degree, 50 at the 20 largest hubs | | | 13 |
| proportional to degree, mean 5.0 | 67 | 11 | 118 |
| **proportional to degree, mean 4.5** | 50 | 7.8 | 107 |

Wrong guess: that larger distances would make the instances harder. They made them easier for CaDiCaL, presumably because
over-constrained hub cells reveal the planted solution. Uniform distances stayed, since the study states a plain range.

## Shape

With plain Chung-Lu weights the median operator expects 5.5 constraints, so most would not have under five neighbours.
Repeating operator pairs everywhere would shrink the hubs. Therefore only pairs without one of the ten largest hubs
repeat, with probability 0.4. The result is a largest hub of about 3,100 neighbours and 53% of operators under five.

## Small operators

Pure colouring (distance 1) has a sharp threshold. CaDiCaL search, seed 1 unless marked:

| channels, domain sizes, largest distance, cells per constraint | search |
| --- | --- |
| 6, 4-6, 1, at 0.10, 0.12 and 0.14 | 0.2 each |
| 6, 3-5, 1, 0.10; 5, 3-5, 1, 0.10; 5, 4-5, 1, 0.08 | over 50 each |
| 5, 4-5, 1, at 0.10, 0.13 and 0.17 | over 100, 0.9, 0.4 |
| 4, 3-4, 1, 0.15, seeds 1 to 3 | 16, 15, over 70 |
| 4, 3-4, 1, 0.16 | over 70 |
| 6, 4-6, 2, at 0.15 and 0.22 | 6.3, 19 |
| 6, 5-6, 2, 0.20 | 50 |
| **7, 4-6, 2, 0.16**, seeds 1 to 3 | 20, 21, 22 |

The chosen setting is stable across seeds. A workload whose difficulty depends on the seed by more than four times cannot
support a worst-of-three target.

## Geographic clusters

Cities are filled by random sequential placement on 12 channels. With 9, 11 and 14 proposals per unit area, greedy
assignment failed in 593, 743 and 918 cells, and CaDiCaL took 67, 60 and 158 s (the first with the square-root law).
14 was chosen. Min-conflicts solved all three within 5 s, so this kind tests cliques, not local search.

## Contradictions

They use new cells, because that proves the span: on existing cells, the surrounding constraints could make a smaller
core. Rules tie the new cells to existing ones whose planted channels cannot conflict. Cliques stop at 8 cells, since the
verifier must refute them too: the DIMACS instance `homer`, with 13 cells on 12 channels, takes CaDiCaL 30 s.

`chanmesh verify` confirms them on the medium network in 38 s (clique of 8) and 12 to 18 s (the other kinds).

## CP-SAT

At 2,000 operators, search seconds on medium and tight:

| model | default parameters, 2 workers | no presolve, probing, symmetry or LP, 1 worker |
| --- | --- | --- |
| integer variables (0.2 s to build) | 20, 9.3 | **3.4, 2.5** |
| Boolean clauses (0.8 to 2.2 s to build) | 14, 5.0 | 1.1, 1.4 |

The defaults would have made an unfair baseline. The two models cost about the same once building is counted, and the
integer one is shared with the retuning bound. At 20,000 operators on one worker it takes 2.2 + 40 s on medium, which
beats CaDiCaL, and 2.7 + 47 s on tight. More workers were not measured.

The least retuning for one change uses a growing relaxation instead of the whole model: 0.6 s at 20,000 operators, after
1.5 s to flatten the documents.

## Command times

| command | small | tenfold | hundredfold |
| --- | --- | --- | --- |
| `generate medium`, from 2,000 operators | 1.1 s, 51 MiB | 5.0 s, 191 MiB | 52 s, 1,600 MiB |
| `verify`, from 2,000 operators | 1.1 s, 70 MiB | 6.1 s, 381 MiB | 55 s, 3,406 MiB |
| `import dimacs`, from 6,600 edges | 0.4 s, 35 MiB | 1.9 s, 86 MiB | 17 s, 601 MiB |

The largest public instance, the FCC's `Domain.csv`, imports in 12 s. All 94 imports have the published numbers of
variables and constraints. CaDiCaL reproduced the verdict of each instance that is listed at under one second.
