# Metros and ports as workloads

Status: adopted.

## Problem

Every hard generated network except `buildings` had separations alone, and no constraint tied the cells of two operators. A trial with metros of
mixed channel widths and with ports had no verdict from 0.6.0 in 600 s on 15 cores, although CaDiCaL needs under 3 s for each area.

## Design

An area admits transmitters as a town does, so no solution is planted. A candidate with a free channel needs no SAT call, which makes a metro take 4 s
instead of the 12 s that were estimated for the towns' code. A port grows as one variable for each link, and only then becomes three cells.

A rule is private, so the owner of a mast cannot name its tenants' cells. It has a cell of its own for each, over its whole band, because it does not
know the tenant's list. The tuning kind ties the two with an `offset` of 0. The held-out kind uses `allowed` tables between kHz and channel numbers.

| Growth ends at | Conflicts for a candidate | CaDiCaL from nothing, metros | Ports |
| --- | ---: | --- | --- |
| 70% rejections | 300 | 1.8 to 9.6 s | 0.4 to 9.7 s |
| 60% rejections (chosen) | 200 | 1.3 to 2.8 s | 0.2 to 2.0 s |

The first version embedded an `offset` with a direction in reverse without turning it, which made every port unsatisfiable.

## What they showed

Simulated seconds and CPU seconds in `tests/support/search_network.py`, on a shared machine, one run each.

| Input | With the lanes of 0.6.0 | Cause |
| --- | --- | --- |
| One metro | Unsolved at 28 s, after 50 CPU s. About a sixth of that went to spaces that found nothing. | CPU alone. With the new arrays it takes 35 s and 59 CPU s, and 21 s and 8 CPU s from an on-air plan. |
| One port | The best lane's cost rose with every wave, at 2.5 CPU s a second. | [Ties](ties.md). |

## One town in other forms

`town-sectors` of seed 6, from nothing, with the new arrays but before ties.

| Form | Seconds | CPU s |
| --- | ---: | ---: |
| As generated | 19 | 45 |
| In kHz | 19 | 40 |
| `allowed` tables; `forbidden` tables | 21; 25 | 52; 53 |
| Three times as many channels, and three times the distances | 30 | 62 |
| One cell for each operator | 20 | 49 |
| Four operators | 17 | 12 |
| A third of the cells have a chain of two copies at the same operator | over 32 | over 70 |
| The copies are at two other operators | over 28 | over 70 |

Only the copies were much slower. With ties, both forms take as many ticks as the plain town.

## At full size

One run of `port-copies` with 20,000 operators, from nothing, on 32 cores: no verdict when it was stopped at 180 s. After 156 s, 1,511 agents were still searching, and the
run had taken 3,634 CPU seconds.
