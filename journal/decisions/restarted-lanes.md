# Why restarts did not free the hardest towns

Status: built. A restart now solves most towns in which the channels on the air mislead the lanes. About one full `disk` town in thirty stays hard from any start.

This continues [bit-sliced-lanes](bit-sliced-lanes.md). "Model" figures are from a throwaway synchronous C++ model of the move rule, with waves of 8 ticks. A figure is the geometric mean of the ticks, with a
timeout counted twice, and has a standard error of 10 to 20%. The towns are the hardest of the 30 full `disk` towns of seeds 201, 202 and 9001, so seed 9001 now counts as tuned on.

## Problem

`firstnight-disk` with seed 9001 had no verdict after 360 s. In `benchmarks.lanes`, four of its ten full towns needed 1,890, 2,990, 4,520 and over 7,000 ticks, with 8,192 lanes and a restart every 1,100.
On real processes, the ticks and the lane counts of two of them were as planned, so the transport was not the cause.

The same lanes solved three of those four **from nothing** in 280 to 712 ticks, in six of six runs. A restart is meant to be a start from nothing, so it had to differ from one.

## Three causes

**A restart was undone in its first tick.** A cell took random channels while it still saw its neighbours' previous values, and its best move among those was its previous channel. In a port, only 13% of the ties
were broken one tick after a restart, where random channels break 95%. A cell now waits until its neighbours' values are of the same wave, as it already did after an import. The models replaced all values at once, so none of them showed this.

**The selection still preferred lanes with few retuned cells after a restart.** That cost is about 160, and a lane's violations cost 50 to 400 for the next 30 waves. So the selection led the random lanes back to the
near-solutions around the channels on the air. It now ignores retunings from a restart until the next solution, and the improvement then reduces them as before.

| After a forced restart | With the preference | Without |
| --- | --- | --- |
| `benchmarks.lanes`, three towns, two runs each, without that wait: solved within 880 ticks | 1 of 6 | 4 of 6 |
| The same, with the wait for the neighbours | Not run | 6 of 6, after 376 to 736 ticks |
| The cells that the one town solved by both retuned | 72 | 72, 72 |
| Model, 8,192 lanes, eight towns: ticks; unsolved of 24 | 567; 8 | 472; 4 |
| Model, 1,024 lanes: ticks; unsolved of 64 | 899; 36 | 949; 37 |

The samples are small, and narrow lanes show no effect. That is why earlier comparisons, which had 512 lanes, missed it.

**On a busy CPU the spaces left the lanes too little time.** Their periods tripled, but each pause had 300 ticks, and the lanes are narrow during a period. Restarted wide lanes need about 450. Of the first 5,000 ticks
of a change, 700 were wide. A pause is now twice the period before it, and at least 600 ticks, which makes that 3,000. The cost is that a refutation which outlasts a change's first period of 500 ticks ends 700 ticks later.
These counts follow from the schedule. The gain of this change by itself was not measured.

## No gain

Model, 1,024 lanes, from nothing, ten towns, 40 runs each, against 1,144 ticks.

| Variant | Ticks |
| --- | ---: |
| A copied lane exchanges two channels in the whole town, with probability 0.3; 0.8 | 1,021; 997 |
| The same among 50 adjacent cells | 1,005 |
| A copied lane takes 55 adjacent cells from another good lane | 1,345 |
| A copied lane is exempt from three selections | 1,144 |
| Four populations that share their weights | 1,316 |
| Four times the decay of the weights | 1,378 |
| A restart every 80 waves that keeps the edges' weights | 1,159 |

The exchange of two channels gained 12 to 18% in each of three batches. With 8,192 lanes on the four hardest towns it took 710 ticks against 1,005, and left 8 of 24 runs unsolved against 13. It is the best
remaining idea, and was not built: the root would have to name channels and a set of adjacent cells for each lane. In that batch, replacing 15% of the lanes took 1,018 ticks, and eight populations 1,321.
Random channels for 20 adjacent cells, and scores that span waves, gained nothing.

Restarts every 55 or 40 waves took 1.3 and 1.7 times the ticks of 110 at 1,024 lanes, and only an earlier first restart changed nothing. With 8,192 lanes on the air, ending the preference after 8 or 24 waves without a restart took 1,034 and 972 ticks against 1,160.

**Wrong guess: the near-solutions are the solution with its channels permuted.** In the hardest town, the best lanes agreed with the planted solution in 15 to 33 of 113 cells, and under any mapping of the channels in at most 58.

## Remaining distance

The lanes need 50 to 100 ms for a tick, because a tick is a message. A town that needs one restart therefore takes about 1,300 ticks, or 130 s, which misses the target of 120 s whatever the CPU does.
The hardest town was unsolved after 880 ticks from nothing with 8,192 lanes, in two runs of the product and three of the model, so 600 s is not certain for it.
