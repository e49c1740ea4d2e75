# Lanes as bit planes

Status: built. A further lane costs a third of the CPU time that it did, but a town's tick at 1,024 lanes costs about as much as before. The aim of 25 CPU seconds for the median full town is missed.

This replaces the arrays of [cheap-lanes](cheap-lanes.md) and the move rule of [lane-tail-and-retuning](lane-tail-and-retuning.md).

"Model" figures are from a throwaway synchronous C++ model on full `disk` towns with an on-air plan, with waves of 10 ticks, totals 9 ticks old and 15% of the
frames a tick late. A figure is the geometric mean of the ticks, with a timeout counted twice. CPU figures are from `benchmarks.lanes` on a 2.8 GHz Xeon whose 32
virtual CPUs were all busy. One run there varies by up to half, so two versions were compared by running both at once on one core.

## Problem

Three first nights of `firstnight-disk` had no verdict after 155 s, because about one full town in four needs over 1,100 ticks. A tick cannot be much shorter than the
one-way delay of 50 to 70 ms. A port cost 700 µs for each cell and tick.

## What shortens the tail

Model, 14 towns that need 300 to 1,400 ticks, 512 lanes, the previous move rule. The first rows have 70 runs each and a standard error of 7 to 9%.

| Variant | Ticks |
| --- | ---: |
| The previous default | 860 |
| No bias towards the channels on the air; also with random start values | 779; 814 |
| The last, with **2,048 lanes** | **414** |
| With waves of 5 ticks; with no late frames | 761; 749 |
| With no weights in a lane and more noise; with half their increment; with a steady decay | 871; 828; 703 |
| With moves to free channels without a conflict; with any move without one | 902; 892 |

| Variant, 28 runs each, against 814 | Ticks |
| --- | ---: |
| Totals that are 0 ticks old | 751 |
| A copy starts from the state in which its lane was measured, 9 ticks earlier | 969 |
| Selection favours lanes with rare values, by their present; their long-run frequency | 1,205; 1,178 |
| Costs scaled by the frequency of the channel, to the power 0.3; -0.3 | 1,956; 1,484 |
| Square roots of the costs in the selection | 863 |
| No tuple weights | 1,051 |

An evolution strategy over 23 parameters, 600 runs, did not move from its start. **So only the lane count matters: four times the lanes take half the ticks.** Totals that
are forwarded on arrival would gain about 5%, and were not built.

**Wrong guess: the spaces are a second way to solve a town.** The model of 1,024 spaces solved 6 of the 12 hardest towns, in 430 to 1,400 ticks and with 350,000 to
530,000 nogoods. At 450 to 800 µs a nogood, that is over twice the CPU time of 8,192 lanes. CaDiCaL needs 9,000 to 155,000 conflicts for those towns.
The variant of the beam search with yes-or-no answers was not built, because its expected gain of 2 is that of four times the lanes.

## Making a lane cheap

| Design | µs for a cell's tick at 1,024 lanes: town; metro; port | ns for each further lane of a town's cell |
| --- | --- | ---: |
| Before: bytes and floats, one cell at a time | 499; 491; 962 | 190 to 280 |
| All cells of an agent in one array operation, with the same rule | 574; 431; 522 | 190 |
| **Bit planes, all cells of an agent at once** | See the results | 60 to 120 |

**Wrong guess: the calls are the cost.** Batching alone gained little for a metro with 5.5 cells an agent, because a choice costs about 1 µs in gathers and small matrix
products. That version was not kept.

With one bit for each lane, a sum of weights is out of reach, but the heaviest and the second heaviest violation are two prefix unions over the tuples in the order of their
weights. Model, 10 towns, 512 lanes, 20 runs each, standard error 9 to 16%:

| Cost of a channel | Ticks |
| --- | ---: |
| The sum, with weights in each lane and additive noise | 665 |
| The heaviest violation, or twice the second, with noise | 26 of 28 runs unsolved, at three times the conflicts |
| The heaviest, or 3; 4; 6 times the second, with little noise | 741; 734; 798 |
| **3 times the second, and no noise but the rounding** | 628 |
| Also 5 times the third | 801 |
| Levels that are powers of 1.2; of 2, against 1.5 | 974; 745 |

So the rule needs neither noise nor weights in a lane. On eight other towns at 1,024 lanes it took 708 ticks against 644. With the rounding and the order of equal channels
shared by all lanes for three ticks, as in the product, it took 748, and with the bias towards the on-air channel in every wave 821. So that bias now applies only in the waves
that restore. **At an equal lane count the new rule is therefore about 15% slower**, with a standard error of 11%. The constants are from two evolution strategies of 1,100 and 250 runs.

**Wrong guess: two violations are always enough.** In le450_5c every colour has about nine, so all cost the same, and the lanes kept all 3,500 conflicts. That was on `main` for
most of an hour, because only towns had been run. The number of violations that count now rises by 2 while 40% of the choices reach it. It is 2 in 88 to 97% of the steps of towns and metros.

Other parts of the design:

| Part | Reason |
| --- | --- |
| An item is the planes of its codes, and a slot keeps those bytes. | No decoding, and three bits for each lane up to 8 channels, or five up to 32 instead of eight. |
| Own cells that an offset ties are one variable. | It replaces followers, which moved in their leader's step. |
| A tie is three terms for each state, with one weight. | With a weight for each tuple, it would be 70 terms. |
| A prefix union is a loop over the rows from 4 kB a row on. | `accumulate` uses no SIMD: 600 against 185 µs at 41 kB a row, but 13 against 31 µs at 1.3 kB. |
| Further codes of a neighbour wait for the next change of the weights. | In a port, nearly every tick of the first 300 rebuilt the terms, which took a quarter of the time. |

Python's integers as planes were only estimated: about 220 µs for a town's cell at 1,024 lanes, but more than NumPy from 4,096 lanes on and in metros.

## The weight of a tie

`benchmarks.lanes` on three `port-copies` ports, 256 or 512 lanes, one run each. "Conflicts" are the ends of the violated edges in the mean lane.

| A tie's weights grow with | Result |
| --- | --- |
| Every violation, at 0.3 of the rate of an edge and 0.03 of that of a tuple | 25 conflicts at tick 400. The previous arrays had no solution by tick 450 either. |
| Every violation, at 0.05 and 0.005 | 10 conflicts at tick 300, but two of two ports then settled on one broken tie until tick 550 and 700. On real processes, one had no verdict in 100 s. |
| That, and at 0.3 with each choice that leaves a tie broken | 350 ticks; 410; over 550 |
| **Only those choices, at 0.3 and 0.02** | The second port in 360 ticks, and the third not in 550 |
| Only those, at 1 and 0.1; at 1 and 0 | The first port in 580 ticks; not in 600 |

Earning all channels at once would save about 50 ticks. A port therefore still needs 350 to over 550 ticks, against 60 to 162 if each link were one cell.

## Turns between the lanes and the spaces

In the model, 1,024 spaces refute 20 `excess-disk` towns in 75 to 1,100 ticks with a median of 250, and 10 `excess-sectors` towns in 15 to 600. Nine in ten need under 500.
An order that is built greedily saved a tenth of the nogoods and took more ticks. One that never changes took 1.5 times the nogoods. The product needed 231,000 nogoods for a town
that took the model 75,000, and that gap was not traced. Terms over several cells would shorten these proofs, but show a follower a stranger's channel.

The previous schedule doubled the delay and paused the spaces after 100 ticks whenever the CPU was busy, which the lanes themselves caused. Now the first period of a change has 500
ticks, in which the lanes are narrow. One `excess-sectors` change on five busy cores was undecided after 65 s under the previous schedule, and was refuted in 64 s under this one.

A first night had used the schedule of a change. At 20,000 operators its spaces then took 850 CPU seconds and the lanes 415, and five towns were open after 170 s and only 50 to 64 waves.
Its towns now get 800 ticks of wide lanes first, and then periods of 100, 300 and 900 ticks. So a refutation that needs 250 ticks of the spaces there takes about 1,400 ticks, against 550 before.

**A failure on the way:** the first version asked in each wave whether the CPU was busy and the tick stretched. The spaces and the lane count then toggled from wave to wave, at a tick of 0.4 s.

## What each technique is worth

Simulated seconds in `tests/support/search_network.py`, from nothing. `>` is where 25 CPU seconds ended. The first four rows are one seed, and the networks with two figures show the range of four.

| Input | Default | No spaces | No counting | No min-conflicts |
| --- | --- | --- | --- | --- |
| `private-graph`, 12; 20 operators | 19; 22 | 19; 59 | 19; not run | 15; 19 |
| `private-clique`, 12 | 1.4 | 1.4 | >197 | |
| `overfull-lists`, 12 | 0.9 | 0.9 | >51 | |
| `ring-halves`, 15 | 17 | 17 | 17 | |
| `tight`, 1,500 operators; `very-tight`, 150 | 1.8; 4.0 | 1.8; 4.0 | 1.8; 3.2 | 1.8; 4.0 |
| `geographic`, 500 | 3.9 to 8.5 | 8.5, as its seed | 3.1 to 4.5 | 8.5, as its seed |
| `small-operators`, 300 | 4.8 to 11.2 | 11.2, as its seed | 8.3 to 12.8 | 4.8 to 7.7 |

The spaces and counting each decide inputs that nothing else does, so both stay. Counting doubles the CPU time of `geographic`. Min-conflicts helped in none of these, and cost up to 6 s. It
stays because [divergence](divergence.md) needs it at 20,000 operators, which was not run again.

## Disclosure

The lanes of a small region showed the rest of each list within a second, because the spaces' nogoods raised their limit, and because they ignored what backtracking had
already shown. A channel that the candidate has had is now free and counts towards the limit, and the lanes earn only by their own conflicts. A cell with a free channel that it
has shown earns none. Preferring shown channels in blocked lanes too was tried: a tentative region then grew too slowly, and a clique with partial tables was not counted within 30 s.

| Mean share of a list, 8 to 10 seeds | 0.6.0 | Before | After | Of that by lanes; by spaces | Without regions |
| --- | ---: | ---: | ---: | --- | ---: |
| `private-sites`, five operators | 92.6% | 96.2% | 93.2% | 1.8; 3.3 | 91.4% |
| `private-tables`, five operators | 92.2% | 93.8% | 94.1% | 1.7; 5.1 | 92.5% |
| `geographic` | 25.7% | 29.4% | 25.6% | 2.3; 0 | |

A mean has a standard error of about one point. What the spaces show there are forced moves, which no budget limits.

## Results

`benchmarks.lanes`, one run each: the ticks to a solution. The new lanes had at most 1,024 lanes and the previous ones up to 4,096, unless the row gives a count for both.

| Input | Before | After |
| --- | --- | --- |
| A `sectors`; `shadowing`; `buildings` town on the air. The last two are held out. | 260; 80; 140 | 350; 100; 130 |
| Four dense `sectors` towns from nothing, 1,024 lanes | >400, >400, 240, 250 | >400, >400, 160, 350 |
| The same with half of the frames late | >400, >400, 220, 380 | >400, >400, 310, 260 |
| Three planted towns of 80 cells and 6 channels, 1,024 lanes | 80, 80, 70 | 60, 110, 110 |
| scen11; le450_5c; le450_15b, the last with the default counts | 100; 70; 320 | 60; 90; 440 |
| A `metro-slots` metro | Not run | 410 |
| The first `port-copies` port; a `port-tables` port, held out; 512 lanes | Not run | >600; 270 |

Microseconds for a cell's tick, in the first 100 to 450 ticks:

| Input | Lanes | Before | After | Compared |
| --- | ---: | ---: | ---: | --- |
| `disk` town | 1,024 | 720 to 738 | 653 to 699 | At once on one core |
| `disk` town | 4,096 | 1,582 | 1,008 | At once on one core |
| Metro | 1,024 | 632 | 608 | At once on one core |
| Dense `sectors` towns | 1,024 | 717 to 788 | 532 to 734 | On different cores |
| Planted towns with four cells an agent | 1,024 | 724 to 764 | 337 to 434 | On different cores |
| Port | 256 | 785 | 404 to 456 | On different cores |

A frame took 33 to 60 µs without its transport in six `disk` towns at 1,024 lanes, against 39 to 69.

Real processes under the reference WAN, five processes on five cores of the busy machine, one run each. The results were not checked with `chanmesh verify`.

| Input | Seconds |
| --- | --- |
| One `port-copies` port; one `port-tables` port, held out | 63; 81 |
| `excess-` as a change: two `disk` towns and a held-out `shadowing` town | 2 to 3. Counting refuted the first two. |
| The same: a held-out `buildings` town; two `sectors` towns | 23; 64, and undecided after about 100, with 289,000 nogoods |
| `firstnight-disk` with 600 operators, whose full town needs over 1,300 ticks at 1,024 lanes | A lane solved the town after 136 s and 83 waves, at a tick of 0.1 to 0.15 s. The run ended before its verdict. |

## Remaining distance

The bit operations of a town's cell take about 35 µs at 1,024 lanes with warm caches, so a tick takes over ten times the roofline. It has about 100 NumPy calls for each agent, of 3 to 4 µs each
on this machine, and the profile is flat. In a metro, a quarter of the time is in prefix unions over padded arrays of several megabytes, and a fifth in rebuilding the terms while cells earn channels.
