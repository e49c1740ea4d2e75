# Conflicts that keep moving

Status: built. Ten unseen full `disk` towns took 492 ticks instead of 897, but the hardest stayed unsolved. The aim, a third of the ticks at the 90th percentile, is missed.

This continues [restarted-lanes](restarted-lanes.md). "Model" figures are from a throwaway synchronous C++ model of the move rule, with waves of 8 ticks, totals 7 ticks old and 15% of the
frames a tick late. It has no disclosure budget and no region growth. Its towns are 53 full `disk` and 12 `sectors` towns of seed 301, from nothing unless stated. "Ticks" are a geometric mean,
with a timeout counted twice. A count of solved runs out of 120 has a standard error of about 5.

## Problem

A crowded night ends with its hardest town. With the previous rule, 130 model runs had a median of 520 ticks, and 18 were unsolved after 2,000. Ten towns therefore nearly always include such a run.

**Wrong guess: the selection has made the lanes too alike.** In four of the hardest towns, two random lanes mostly differed in 70 to 100 of 103 to 129 cells, for as long as the run lasted. About 1,000 of 8,192 lanes
had descendants six waves later. A lane kept 6 to 10 conflicts, and **70% of the choices stayed on their channel**. So independent populations, which [restarted-lanes](restarted-lanes.md) had found worse, were not tried again.

Most solved runs end between ticks 250 and 560, when the lanes first converge. 32,768 lanes solved 13 of 24 runs of the twelve hardest towns within 880 ticks, against 13 of 36 with the previous schedule.

## The move rule

A first evolution strategy over 21 parameters, with 2,016 runs of medium towns at 1,024 lanes, gained nothing, as the earlier ones had. But it had three new parameters, and drifted towards a longer wait after a
move to a free channel. That gained much more on hard towns with wide lanes, and two further strategies of 1,680 and 1,536 runs there followed it.

| Model, 24 hard towns, 4,096 lanes | Solved within 560 ticks, of 120 |
| --- | ---: |
| The previous rule | 30 |
| Tuple weights that grow three times as fast | 35 |
| Those, and a second violation's factor of 5.5 | 29 |
| Those weights, and a wait of 2 ticks after a move to a free channel | 39 |
| All three, and the previous channel costs 1.6 times as much | 47 |
| The second strategy's result; without its cost of the previous channel | 55; 53 |
| The built rule with the faster weights; and a wait of 1.4 ticks after other moves | 52; 58 |
| **The built rule** | 55 |

The built rule has four parts, which were not measured singly on top of each other:

- After a move to a free channel, a cell waits three ticks instead of one. A conflict that arrives meanwhile has to leave by another cell.
- A violation on the present channel costs one level more, so a conflict moves between similar weights.
- The factor of a second violation rises from 4.3 to 6.7, so those further moves make no further conflicts.
- The selection replaces 26% of the lanes instead of 33%.

The weights keep their constants, on which the thresholds of the soft boundaries depend. Twenty easy towns took 269 ticks against 305, and on the air 72 against 81. Four cities took 179 against 173.

**Two exceptions came from the product.** Where more than two violations count, a level is a whole violation, and the penalty made a cell prefer six violations to five. And six ports took 709 ticks against 492 in `benchmarks.lanes`,
with a timeout at 500. Without the penalty they took 706, and also without the wait 546. So cells with ties keep their own waits. They got the penalty later, with the changes to the ties, because without it the new constants slowed the model of a port.

**A failure on the way:** the penalty at first also applied to the channels that a cell had not earned, to limit disclosure. Counting needs those values, so a clique with partial tables was refuted
after 40 to 50 simulated seconds instead of 28. Only cells with ties now have that, and four seeds take 27 to 30 s. Disclosure was 93%, 94% and 20% on the three inputs below. The other confirmations precede this fix. After it, six of the ten `disk` towns were run again: five took 240 to 432 ticks, and one over 700.

The wait slows the first ticks. A queen graph whose lanes restart every 5 waves took 9 to over 60 simulated seconds against 7 to 27, and with the default restarts 5 to 6 against 6 to 10.

## The lane count

In `benchmarks.lanes`, a town's cell takes 304, 480 and 757 µs for a tick of 1,024, 4,096 and 8,192 lanes. With an estimated 500 µs for its frames on top, 4,096 lanes cost a fifth more than 1,024.
A region of under 200 cells now reaches 8,192 lanes after 8 waves instead of 24. With late frames it had stayed at 1,024, and now reaches 4,096 after 16 waves. Larger regions are unchanged.

By itself, doubling every 3 waves took 245 ticks against 269 on the easy towns of the model, and 353 against 372 on the hard ones on the air. The gain on a busy CPU follows from the costs above and from
[bit-sliced-lanes](bit-sliced-lanes.md), where four times the lanes took half the ticks. It was not measured in a whole night.

## Confirmation

"Before" is the same revision with both changes reverted. Each input had one run of each version, side by side on a busy machine. The inputs are of seed 1301, or of kinds that were not tuned on.

| `benchmarks.lanes`, ticks | Before | After |
| --- | --- | --- |
| Ten `disk` towns from nothing | 192, 448, 472, 552, 584, 640, 1,232, and three over 1,600 | 240, 288, 352, 352, 352, 408, 408, 504, 1,032, and one over 1,600 |
| Their median CPU seconds | 39 | 26 |
| The same on the air | 88, 96, 104, 152, 400, 512, 760, 872, and two over 900 | 88, 88, 88, 120, 232, 408, 712, 760, and two over 900 |
| The retuned cells of those eight | 221 | 223 |
| Three `shadowing` towns | 400; 144; over 900 | 208; 200; 352 |
| Three `buildings` towns | 112; 272; 160 | 128; 312; 128 |
| At most 2,048 lanes: a `metro-slots` metro; le450_15b; le450_5c; a `buildings` city | 472; 472; 88; over 600 | 360; 472; 104; over 600 |

An easy town can cost more CPU time, because its lanes widen sooner: 19 s against 6 for the second `shadowing` town, and 22 against 7 for the easiest `disk` town, which also took more ticks.

| Real processes, three on three cores, reference WAN, four of those towns from nothing | Before | After |
| --- | --- | --- |
| Seconds, each solution verified | 115; 75; 77; 111 | 70; 81; 41; over 130 |
| CPU seconds | 259; 147; 162; 152 | 105; 132; 55; over 226 |

Other jobs of low priority shared the cores in the last pair. With a quarter of the frames late and waves of 11 ticks, as on real processes, the model solved 32 of 72 runs within 700 ticks, against 22.

`benchmarks.disclosure` with six seeds showed 93% of a list on `private-sites` and 94% on `private-tables`, before and after. On `geographic`, stopped after 8 CPU seconds, it showed 22% and 21%.

**`additions-disk` still misses its target.** With 4,000 operators on six cores, seed 1 had decided 6 of 9 changes 300 s after the launch. That was one run, and was neither traced nor compared with the previous rule.

## No gain

Model, 4,096 lanes, 36 to 120 runs each, against the variant of its batch.

| Result | Variants |
| --- | --- |
| Worse: 1,083 to 1,445 ticks against 838 | Adding the cells 1.5 to 3 a wave, the hardest core first, with or without a cost for the dead ends of the cells that wait. Even at 45 cells, most lanes kept a conflict. |
| Within the noise: selection | Waves of 4 ticks; 10 to 20% replaced; costs from the waiting lanes too; a bonus for free channels or for moves; a penalty for large families of lanes, or for frequent violations |
| Within the noise: moves | Moves without a conflict; an exchange of two channels in a copied lane; counting the violations of all lanes; ten times the decay |
| Within the noise: restarts | Every 55 to 70 waves, or never; keeping the edges' weights; random factors on the edges or the channels; a penalty for the channels of the failed search |

**Wrong guess: a penalty for frequent channels replaces the restarts.** It took 756 ticks against 1,034 in one batch of 60 runs, and 982 to 1,251 in four batches with nearby constants.

The beams were not built. Their study gives a factor of 2 over a tree of neighbours against at most 4,096 lanes, before the loss from yes-or-no answers.

## What stands in the way

About one `disk` town in fifteen has a solution that the lanes rarely approach from any start: their agreement with the planted solution stays near that of random channels. The three hardest towns were solved in about one restart of ten under the new rule with 4,096 lanes.
No perturbation of the restarts changed that. Only more lanes did, and 8,192 already take 64 kB/s for each cell and neighbour, plus 96 kB a wave on a link of the tree.
More would need items that carry only the lanes that have changed, and narrower totals.
