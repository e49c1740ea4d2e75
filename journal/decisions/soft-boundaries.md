# Soft boundaries

Status: built. It replaces [coupled-regions](coupled-regions.md). [Linked-towns](linked-towns.md) has the later rules and runs.

## The problem

No solve of 20,000 operators from nothing with hub cells or linked towns had a verdict. `hubs-sectors` (seed 105) still had 863 undecided operators after 334 s and 9,987 CPU seconds.
Coupled regions had to end together, so solved towns kept ticking, a region around a hub's cell held its town for minutes, and a merged region never split.
Each repair of one cause had uncovered another.

## The model

The rules were compared again in the synchronous C++ model of the earlier entry, with today's constants of the lanes. It has waves of 10 ticks, 15% late frames, one region for each town from
the start, and no rural cells or spaces. The input is the 35 towns of `linked-sectors` with 5,000 operators and seed 1: 2,874 cells, and 40 to 61 constraints between each town and the others.
CaDiCaL needs 37 s for them. A *step* is one cell's move in one tick, which is what costs CPU time in the product. Each figure is one run.

### Why linked towns get stuck

CaDiCaL listed the channels that each cell has in any solution of its town alone. Of 16 towns, five are *rigid*, with 1.2 to 1.4 such channels for each cell, of 7.5.
Five are *flexible*, with 6.2 to 7.1, and the others lie between. A flexible town is solved first, and picks one of its many solutions at random. That usually excludes the only solution of a rigid neighbour.
While the edge between them gains weight like any other, the rigid town's solution with one violated edge is no better to its lanes than thousands of near-solutions, so they never settle on it.

### 256 lanes, at most 150 waves

| Rule | Towns or regions open at the end | Thousands of steps |
| --- | --- | --- |
| Coupled, and a solved town follows the selection of the unsolved neighbour that disturbs it most | 2, 1 | 3,759, 3,839 |
| A solved region ends, and the others grow into its cells, at five thresholds | 1 to 2 | 3,204 to 4,054 |
| The same, but they take a whole town at once | 2, 3 | 4,164, 4,032 |
| A town publishes its best lane without an inner conflict. Edges between towns gain weight as usual; at 0.3 of that rate | 9; 9, 8. Those never had a solution. | 1,694; 1,562, 1,516 |
| The same with a constant weight of 2; of 8 | 13; 10. Nearly all had a solution. | 1,126; 1,288 |
| The same with a weight of 3 that doubles while such a lane violates the edge | 4 | 1,163 |
| The same at 0.3 of the rate, with a weight that halves every 4 waves | 2 | 1,160 |

On the 21 towns of the earlier entry, following solved all six runs, in 39 to 147 waves, and isolation one of three. Restarting the two neighbours with the heaviest edges every 20 waves left 11 to 17 towns open.
Growth into solved cells ended in one region of 2,600 cells, whose selection served one stuck town while the others waited.

### 1,024 lanes, as in the product

| Rule | Waves | Thousands of steps |
| --- | --- | --- |
| Coupled, with isolation. The model ends these regions at no cost. | 45 | 1,008 |
| Coupled, with following | 42 | 1,152 |
| A region ends at its first lane without an inner conflict, and the other end of a violated edge starts again. The weight is 4, and triples with each such turn. | 63 | 568 |
| That, without the soft edges in the selection | 55, 122 | 518, 640 |
| That, with a weight of 12 | 45, 39 | 528, 489 |
| That, and both ends start again | 36, 44, 45 | 521 to 629 |
| **That, with a weight that halves every 12 waves** | 59, 45, 79 | 572 to 681 |
| A weight of 30 that halves every 8 waves | 96, 53, 48 | 598 to 659 |
| The town waits for a lane with few violated edges, and doubles their weight meanwhile | 118, 120 | 691, 676 |

Soft edges need about as many waves as coupling and half its steps. They need no lane values between regions, no common end and no change to the selection, so they were built.

- **Wrong guess: the lane count matters little between towns.** The earlier comparisons used 256 and 512 lanes, with which every rule leaves one or two towns open. Those towns are probably just hard.
- **Wrong guess: the two ends must take turns.** Letting both start is no slower, so the product needs no order of results across operators.
- Not built: selection without regions, by costs that diffuse over the graph. It would send every neighbour the conflicts of each lane, and the spaces would still need regions.

## The rules

[The manual](../../docs/search.md#soft-boundaries) has them. These differ from the model.

| Rule | Reason |
| --- | --- |
| The weight halves every 15 waves, and does not triple. | In a clique with one channel too few, the inner weights rise so slowly that two repairs with a weight of 48 had not ended after 40 waves. |
| Two failed repairs make an edge binding, and its other cell joins. | A contradiction that spans two towns must end up in one region. In the model, the worst edge of a run had 2 to 4 turns. When every join of a cell in conflict counted, five of seven linked towns merged into 468 cells. With two failures at each end, two towns with one common solution took up to 48 s. |
| A region at a hub's cell between several results is a cluster from the start. | At full size, one such region grew over 702 cells, and took 51 waves. The gain of this rule was not measured. |
| A repair takes no unsupported cell of another result. | Its first wave did, and the rest of that town followed: seven linked towns had repairs of 168 to 276 cells. |
| A repair of 8 cells takes the rest of its result without invitations. | Repairs spent about 10 of their 14 waves growing. They now grow from 15 cells to the whole town in one or two waves. The gain in time was not measured. |
| A displaced cell runs min-conflicts, in which an edge to a solved cell outweighs all others. It then waits one tick for each neighbour that it has displaced, beyond two. | A hub's cell used to start a region after 0.4 s, or moved again before its dozen neighbours had answered. Those were the regions of hundreds of rural cells. |
| A rule that a result violates suspends backtracking, as a constraint does. | Backtracking moved the solved cell instead, and the repair undid that, for ever. |
| A cluster takes a sparse cell only with a support of 3 or of most of its relations. | The rural cells were 60 to 80 of a town's 200 members. |

### Forming the regions

In the first four simulated seconds of four towns, counting took 31% of the CPU time and backtracking 25%. At full size, counting sent 417,000 requests and derived nothing.
These changes were measured only together.

- A town's cell that has no channel to keep joins on a support of 3, without an invitation.
- A cell with two neighbours in one region starts no tentative region.
- On a busy CPU, a tentative region starts after 6 dead ends and suspends backtracking, and crowded cells leave counting to it.

Letting tied cells join without an invitation changed nothing in a port (260 against 262 members after 12 s), and was removed.

### The model is faster than the product

| Town of `linked-sectors`, seed 1 | Model, alone | `benchmarks.lanes`, alone | Seven towns on real processes and busy cores |
| --- | --- | --- | --- |
| 1 | 7 to 11 waves | 120, 144 ticks | 30, 44, 39 waves |
| 5 | 10 to 14 | 192, 192 | 29, 35, 60 |
| 2 | 14 to 20 | 232, 264 | 39, 42, 32 |
| 4 | 35 to 53 | 440, 296 | 31, 72 |

A wave has about 10 ticks, and forming a region takes about six waves. The rest of the difference was not traced. Those seven towns had a verified verdict after 177 s with the earlier lanes.
With the lanes on bit planes, four runs were stopped after 150, 220, 230 and 300 s, with one to seven conflicts between towns left.
Their repairs stayed at a best cost of 2 to 20 for up to 35 waves, as if the cell of a soft violation never rested. Once soft edges weighed 0.3 in three of twelve waves, two runs were solved and verified in 214 and 128 s.
Those *light waves* are not in the product: they made two tests of the regions fail, and did not help `linked-disk` to converge. They are in commit b1bfa45f.

### What it costs

Two towns of 12 cells whose only common solution needs both to move take 6 to 29 simulated seconds, with two failed repairs and a merge at worst. Coupled regions solved them in one search each,
which takes about 6 s, and as long again to end together.

Simulated seconds in `tests/support/search_network.py`, one figure for each seed. Both versions have the same lanes, except in the last two rows.

| Input | Coupled | Soft |
| --- | --- | --- |
| `celar-graph03` | 20.5, 12.7, 10.6 | 13.7, 21.9, 10.9 |
| `celar-graph04` | 18.8, 12.9, 16.5 | 14.6, 13.8, 13.8 |
| `celar-scen11` | 13.5, 12.1, 21.2 | 16.1, 15.5, 16.2 |
| `le450_5a`, 5 colours | 10.1, 9.9, 11.4 | 10.5, 8.4, 7.4 |
| `DSJC125.1`, 5 colours; 4, which is unsatisfiable | 11.9, 13.4; 18.5, 19.0, 18.5 | 10.3, 11.6; 18.5, 19.1, 17.7 |
| `GEOM40b`, 33 colours; `queen7_7`, 7 | 12.5, 21.7; 5.0, 6.5 | 12.5, 21.8; 6.2, 5.5 |
| `private-graph` as a change | 17.5, 14.4 | The same |
| Three additions to a `sectors` town; retuned cells | 7.2, 9.3; 2, 4 | 7.0, 5.8; 4, 3 |
| Four `sectors` towns on air; retuned cells | 14.4, 12.8; 80, 78 | 22.2, 14.7; 79, 82 |

The channels shown were equal on the colourings. Summed over three seeds they were 8% more on `celar-graph03`, 14% more on `celar-graph04` and 12% more on `celar-scen11`, where one seed differs from another by up to a factor of 2.7.
`benchmarks.disclosure` gave a mean of 26.6% on `geographic` over ten seeds, against 29.4% before and 25.7% in 0.6.0.

## Completions

With the regions above, the first full-size runs failed for another reason. From 80 s on, a wave took 5 to 21 s although few towns were open. Every member of a solved town started a completion that
moved the whole town, and members whose completions failed started searches of their own. Linked towns cannot be completed before their neighbours are solved, so those kept failing.

A member now waits for a random time before a completion that moves a town's cell, and gives way to one that reaches its cells first. The times have an exponential density, as in the feedback suppression of
multicast, so few members start however many are ready. On a busy CPU the limit of that wait is at once its maximum of 16 s. It was 16 times the usual limit in the runs below, so up to 256 s, which may have delayed the last completions of `hubs-sectors`. After a checkpoint, the members also spread their probes as they do their turns.
In a simulated clique of 16 operators, at most 4 completions then move cells at one time, against 7, and the last verdict comes 1.9 s later.

## Full size

20,000 operators on 32 quiet cores under the reference WAN, seed 105, from nothing, timed from the first save. Each row is one run.

| Version | Input | Result | Completions | CPU seconds of protocol; lanes |
| --- | --- | --- | --- | --- |
| Coupled regions | `hubs-sectors` | Stopped at 334 s, with 863 operators undecided | 3,812 | |
| Soft boundaries | `hubs-sectors` | Stopped at 280 s, with three towns or more open | 4,305 | 2,550; 1,465 |
| | `linked-sectors` | Stopped at 280 s, with about 30 regions open | 7,821 | 2,201; 2,002 |
| With fewer completions, and the lanes on bit planes | `hubs-sectors` | Stopped at 240 s. All towns were solved by 212 s, and one conflict was left. | 1,533 | 1,331; 1,396 |
| | `linked-sectors` | Stopped at 300 s, with 4 first searches and about 20 repairs open | 1,637 | 1,912; 2,202 |
| With light waves, and later spaces | `hubs-sectors` | Stopped at 330 s, on a host that withheld a tenth of the CPU time. The search had no conflict from about 300 s, and three towns were uncommitted. | 1,696 | 2,070; 1,370 |
| | `linked-disk` | Stopped at 290 s. All first searches had ended by 244 s, but 128 to 157 conflicts between results remained from 100 s on. | 682 | 1,429; 2,418 |

## Open

- **The repairs of `linked-disk` do not converge.** Several stayed at a best cost of 7 to 36 for up to 88 waves, also in the light waves, and others merged into regions of up to 576 cells. The cause was not traced.
  The model never ran soft edges on `disk` towns. It also has a weight for each edge and lane and no restoring, and each of its repairs has the whole town from the start.
- Transport takes two to three times the CPU time of the lanes, so a wave lasts about 3 s until most towns are solved.
- Members that wait for a completion start attempts of their own, which search solved towns again.
