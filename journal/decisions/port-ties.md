# What ties cost a port

Status: built. This continues [ties](ties.md) and [bit-sliced-lanes](bit-sliced-lanes.md). Five ports on five cores take 92 to 120 s. No network of 30 ports was run for this entry.

"Model" figures are from a throwaway synchronous C++ model of the move rule, with waves of 8 ticks and 15% of the frames a tick late. A figure is the geometric mean of the ticks,
with a timeout counted twice. Its standard error is 10 to 20%, so only larger differences mean anything. The *hard ports* are eight of 29 `port-copies` ports, all of seeds below 25.
The machine's other cores were busy throughout.

## Problem

A port needed 350 to 2,300 ticks, and 30 of them had no verdict in 600 s. The earlier entries put that at 5 to 15 times the ticks of a port whose links are one cell each.

**Wrong guess: the ties cost 5 to 15 times.** That comparison had another move rule. With today's rule, links as single cells need about 280 ticks on the hard ports, and tied cells
about 600 once all channels are shown. The hard ports have masts with 7 or 8 transmitters, and are hard as a full town is.

## One end decides: no gain

In this design the tenant chooses, the other cells always follow, and each follower answers yes or no for each value. Model, eight ports, 256 lanes, all channels shown.

| Design | Ticks |
| --- | ---: |
| Each link is one cell, which no protocol can reach | 151 to 277 |
| The tenant decides on the followers' exact costs, which P5 forbids | 1,320 |
| The tenant decides on one bit for each value | 1,872 |
| The same, where an owner names one cell of a mast at a time, and the tie's edge weight is constant | 431 |
| The same with a second bit, after an evolution strategy of about 300 runs | 417 |
| Both ends move, as before, after an evolution strategy of about 450 runs | 289 |

Runs time out at 800 or 1,200 ticks. A conflict at a mast reaches its tenants two ticks late, so all of them move, and the search never cools. The two ends of a
conflict also learn different weights, which diverge. So both ends still move, and no election of a deciding end was built.

## What was wrong

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A tie had one weight for all channels, so a cell kept trying the same refused one. | Each state has a weight, which grows when it is chosen against the partner's answer. | Model, 48 runs: 386 to 246. With a wait of 2 ticks for 3, `benchmarks.lanes` on five ports took 456, 360, 616, 360 and 328 ticks, against 480, 416, over 1,600, 480 and 408. |
| An owner's cell has the whole band. It earned 21 of 24 channels, of which its tenant has 12, and never those that the tenant held in few lanes. | A channel that matches the partner's comes first, and counts as a whole dead end. One that neither end has shown counts as blocked while any shown one has no match. | Model, 24 ports: 554 to 422 with the order and the default. On 16 ports, 389 to 306 with the dead end. An owner's cell shows 15 channels. |
| Two ends that followed each other at once exchanged their channels forever. | A cell that has followed waits a further tick in half of the lanes. | Model, hard ports: 892 to 552 and 892 to 740, in two settings. CELAR scen02 with one cell for each operator: over 400 ticks to 40. |
| The estimate of an intermodulation rule was its worst case, which held a port to 256 or 512 lanes. | A small rule is charged its typical cost, which gives 1,024 or 2,048 lanes. | Model, hard ports: about 700 ticks at 512 lanes, and 392 at 2,048, with no timeout. |
| The level that a cell's present state costs in towns was off beside ties. | It applies to all cells. | Model, hard ports, 32 runs: 806 to 568. `benchmarks.lanes` on four: 384, 344, 616 and 496 ticks, against over 1,100, 624, over 1,100 and 832. |

The exchange was found only by running a public instance with its offsets between operators. In a port, other conflicts end it sooner or later. It never raised a weight, because each choice repaired the tie.

## No gain

Model, on the hard ports unless the row says otherwise.

| Variant | Result |
| --- | --- |
| A restart every 440 ticks | 906 against 550 |
| Intermodulation weights for each pair of other cells | 15 to 25% fewer ticks in three batches, and none on 24 ordinary ports or with single cells. It needs up to 21 terms for each state, and was not built. |
| Those weights for each triple of channels; a count of the products | 809 against 619; 670 against 550 |
| An owner's cells move one after another; only one of a mast in a tick | 721 against 550; 1,069 against 870 on the first eight ports |
| 30 times the cost for a channel that the partner lacks, on 24 ports | 657 against 422. The partner earns it only while a lane holds it. |
| A follower needs no budget, on 16 ports | 332 against 306 |
| A cell follows with probability 0.75, to end the exchange | 1,064 against 892 |
| A tie that the partner can follow is no second violation | 631 against 568 |
| The towns' wait after a move to a free state | 625 against 568 |
| The violations of a joint rule stored by lane, in the product | 1 to 4% of the CPU time, and not kept |

## Results

`benchmarks.lanes`, one run each. "After" includes the towns' move rule of the same release. The shown share is the mean over the cells, of their lists.

| Input | Ticks before | After | Shown before | After |
| --- | --- | --- | --- | --- |
| `port-copies`, seeds 2, 4, 5 | 416, 480, 408 | 256, 376, 352 | 95, 98, 94% | 74, 79, 75% |
| `port-copies`, seeds 1, 3, 6 | 480, >1,600, 680 | 536 (worse), 672, 648 | Not measured | 74, 82, 84% |
| `port-tables`, held out, seeds 1, 2 | 376, 696 | 160, 432 | 89%, not measured | 62, 75% |
| `onair-port-copies`, five ports | 320, 520, 312, >1,000, 728 | 168, 304, 160, 368, 360 | 47, 59, 35% | 28, 46, 24% |
| CELAR scen02; scen11, one cell for each operator | >400; >400 | 40; 184 | | |

The four on-air ports that both solved retuned 66, 50, 67 and 137 cells before, and 75, 58, 45 and 91 after. `benchmarks.disclosure` gives 16% for `duplex` before and after.

Real processes, 2,000 operators with five ports, five processes on five cores, reference WAN, one run each. Every solution was verified. "After" has all changes of the release until then, also those to the tick and the frames.

| Input | Before | After |
| --- | --- | --- |
| `port-copies`, seed 1, tuned on | With the first two changes: four ports open at 200 s | 120 s |
| `port-copies`, seed 2303 | 198 s | 107 s |
| `port-tables`, seed 2301, held out | Not run | 92 s |
| `onair-port-tables`, seed 2302, held out | Not run | 108 s |

## Costs

A port's tick takes 85 ms of CPU time at 512 lanes and 123 ms at 2,048, of which its busiest member has 3.6 and 6.6 ms. So a port whose ticks do not fall takes more CPU time: 75 against 52 s for seed 6.
By calculation, an owner with 15 tied cells sends about 75 kB of answers in a tick at 2,048 lanes, which is four times as much as before.

## Remaining distance

- The disclosure budget takes 100 to 150 ticks of each port: 184 against 360 ticks with one dead end for each channel, before the changes above. That rate would show more of a list in a small search.
- One hard port was unsolved after 1,100 ticks in one of two runs. Pair weights for intermodulation, and more lanes, are the remaining ideas.
- Five ports keep five cores busy at a tick of 0.09 to 0.17 s. The lanes take 44% of that time with their items and totals, and their profile is flat.
- Metros were not examined.
