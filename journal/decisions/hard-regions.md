# Workloads that are not planted

## Problem

Every generator drew a solution first and kept only constraints that it satisfied. The search was tuned on those, and missed
ten minutes on towns that CaDiCaL decides in 2 s. The new generators were written without reading the search.

## Growth

A candidate cell is admitted if incremental CaDiCaL finds any solution with it. The limit is in conflicts, not seconds, so a
seed gives the same file on every machine.

| Option | Result |
| --- | --- |
| Full after 20 rejections in a row, 5,000 conflicts | Towns took 0.5 to 10 s to grow, so a stricter rule was affordable. |
| Full after 60 rejections, 10,000 conflicts | Chosen. 1 to 22 s to grow. Cold CaDiCaL takes 0.01 to 1.2 s for a town alone. |
| Require a refuted candidate among the last rejections | Failed on a 12-channel unit-disk graph: growth did not end, because candidates were undecided and never refuted. Only `excess-` needs a refutation, so it grows another town instead. `disk` has 10 channels. |
| A city stops at 33% rejections | 139 to 242 cells, solved in 0.01 to 0.17 s. Too sparse. |
| A city stops at 70%, in a larger area | Chosen. 375 to 677 cells, 0.05 to 1.3 s. |

"Full" therefore means full for a solver with a small budget. A rejected candidate may fit.

Ten towns in 20,000 operators were expected to cost CaDiCaL about ten times one town. All 16 such networks of towns or cities
timed out at 60 s, on a loaded machine. Their verdict rests on the solution from the growth.

A crowded town is the town at an earlier admission, with the solution of that moment, so its channels do not anticipate the
additions. Over 60 additions the minimum was 1 to at least 37 cells, with a median of 2. 10 are lower bounds after 15 s of CP-SAT.

## Contradictions

`private-graph`, `-tables` and `-sites` add random constraints until there is no solution, delete every constraint that is
not needed, and start again unless all operators remain. That takes at most 2 s at 20 operators. Overfull sets are unsatisfiable by
counting. CaDiCaL needed over 10 s for one set of 8 bonded cells and for `private-clique` at 12, so tests confirm each
construction at 6 cells.

## Bounded hubs

Dividing the rank by the network's size over 20,000 keeps the degree distribution and multiplies the hubs. At 200,000 operators
the largest hub of `many-hubs` has 4,496 neighbours.

## The isolation benchmark

- The undecidable change is a 5-colouring of a random graph with 200 vertices and 1,450 edges. A guard cell enables it, so the
  changes that prepare it are trivial.
- The first version waited for every addition while that change stood, and timed out on the serial protocol without a figure.
  The change is now retracted with the faults, and additions that waited count as blocked.
- Reading old epochs at every agent failed after a partition, because an agent's history lacked an epoch. Such reads are counted.
- Rehearsal on the serial protocol: 200 operators, 6 to 10 s, one run each on a loaded machine. p99 was 1.4 s healthy, 1.8 s with a
  hub killed, 4.7 s with the leader killed, and 22 s with the full-disk and slow hubs, where 50 of 65 additions waited for the repair.
