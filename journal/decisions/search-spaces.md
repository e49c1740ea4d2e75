# Concurrent search spaces

## Problem

One ABT search derives about 12 nogoods a second, at 0.14% of a core. A full town with one cell too many was undecided after 600 s, and most
such `sectors` towns have no overfull clique, so counting does not refute them.

Figures marked *model* are from a scratch, synchronous C++ model of the algorithm at 50 ms a step, which is not in the repository. The others
are simulated seconds from `tests/search/network.py`, unless they say real processes. Most are one seed, and a figure varies about twofold.
`s3` to `s5` are `excess-sectors` towns alone.

## What was removed first

| Technique | Why | Last commit |
| --- | --- | --- |
| Proposals, alternatives, belief propagation | They sent channels that a cell never held. | a9e4e19 |
| Wide terms | They showed a non-neighbour's channel. | a9e4e19 |
| Alternating phases | Completeness held only after 4.5 hours. | a9e4e19 |
| Composition, clique elimination, bridges | They showed whole lists, and fitted two generators. | a9e4e19 |
| Inherited nogoods, provisional marks | Attempts are no longer preempted, and every refutation is audited. | a9e4e19 |

Composition was faster on thin contradictions: offset-cycle:15 took 3.9 s with it, 190 s with neither, and 9 to 13 s with spaces.

## How many nogoods a refutation needs

A sequential solver with ABT's nogoods, forward checking and restarts. ">" is where 5 CPU seconds ended.

| Order | s5 | s3 | private-graph-20 | 2-FullIns_4 | DSJC125.1 | 2-f25 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Agents by dead ends | > 25,000 | > 35,000 | 7,400 | > 24,000 | 3,600 | 790 |
| Cells by activity | > 19,000 | > 24,000 | 6,400 | 10,200 | 290 | 1,100 |
| The same, single channels first | 2,400 | > 30,000 | 3,800 | 6,900 | 190 | 430 |
| Fully dynamic, domain over activity | 6,100 | 31,000 | 3,400 | 5,600 | 190 | 490 |

So cells need their own ranks, and unit propagation gives most of what a dynamic order would. The candidate's search keeps agent priorities,
because its repair and SAT calls are what keep retuning low.

## Options not built

- **A mediator** that collects a region's nogoods and runs CaDiCaL would meet every aim. It would also hold a copy of the region, which its own
  channels anchor. That breaks P5 and P7.
- **Explicit splits with assumptions** need space ids and rebalancing. Random values with shared nogoods split the tree without either.
- **Sealed tokens in the spaces.** A cell has hundreds, a third party cannot merge two about one cell, and each is 88 bytes.

## What each part gains alone

Model, 128 spaces: seconds, with thousands of nogoods in brackets. ">" is a CPU limit. Each group of rows has its own baseline.

| Variant | s5 | s4 | private-graph-20 | 2-FullIns_4 |
| --- | ---: | ---: | ---: | ---: |
| Baseline | 5 (27) | > 20 | 5 (19) | > 26 (132) |
| One space | 100 (4) | > 200 | > 200 | > 200 |
| No waiting for higher neighbours | > 6 (235) | > 6 | 5 (27) | > 17 (131) |
| No unit propagation | 36 (57) | > 48 | 6 (20) | 39 (86) |
| Agents ranked, not cells | 11 (20) | > 19 | 8 (42) | > 33 (115) |
| Activity for the author too | 6 (22) | > 19 | 4 (14) | 15 (22) |
| Second baseline | 7 (14) | 29 (70) | | 17 (22) |
| Reasons by rank alone, not by fewest cells | 7 (15) | 39 (102) | | 17 (22) |
| 32 spaces | 12 (8) | 78 (54) | | 28 (9) |
| At most one nogood a cell and step | 27 (23) | > 180 | | 96 (17) |

Updating inactive cells up to 8 times less often cut the frames of s4 from 457,000 to 211,000, and of 2-FullIns_4 from 404,000 to 112,000, in
the same time.

**The order has heavy tails.** Activity reinforces itself, and the likely cause is that two hot spots share the top. Ranking by the geometric mean
of a cell's activity and its neighbours' helped. Model, 256 spaces, four seeds:

| Rank | Seed 7 town | Seed 12 town | s3 | s4 | s5 |
| --- | --- | --- | --- | --- | --- |
| Own activity | 15, 50, 92, 52 | 37, 30, 31, 37 | 36, 37, 42, 40 | 15, 60, 14, > 67 | 7, 11, 10, 10 |
| With the neighbours', weighted by excluded channels | 47, 32, 37, 40 | 17, 19, 22, 26 | 29, 29, 31, 31 | 21, 12, 11, 12 | 13, 31, 15, 9 |
| Own activity, reset at 15, 45, 135 s | 15, 43, > 56, > 55 | 37, 36, 39, 35 | 45, 45, 64, 58 | 15, > 54, 14, > 62 | 7, 11, 10, 10 |

On eight real cores the neighbours' activity took `sectors` seeds 2, 3 and 5 from 279, 162 and 35 s to 171, 84 and 24 s, and two held-out towns from 276
and 236 s to 63 and 64 s. **s4 stayed undecided after 500 to 610 s in four of four runs**, although the model refutes it in 21 s. Its core led the order at
10 s, and then lost it to other cells. Decay, the author's factor and the update period changed nothing in its first 35 s. Resetting the activities at 120 s decided it
in one of four runs of 380 s, and took seed 2 from 171 s to 242 and 303 s. That weak evidence keeps the reset, because it costs nothing within the aim.

No gain in the model: assigning at two remaining channels, propagating upwards, phase saving, decay from 0.4 to 1, weighting deep nogoods,
dropping long nogoods, lowest or extreme channels first, and only the 30 most active cells taking part.

## Wrong guesses in the real engine

- **The top cells never diversified.** They have no dead ends, so they earned no second value, and all spaces searched one subtree. Being
  named in a nogood now counts, and a cell chooses anew when its limit has grown.
- **Stale ranks** of cells that were no longer followed made nogoods circulate: 9,500 batches for 1,500 nogoods.
- **Growing only from a solved space** added one cell a second: private-graph-12 took 16 s, against 6 s when members with dead ends invite at
  every round. Joining by the share of neighbours that are members then added nothing, and went.
- **Pausing the candidate's search at once** took tight-3000 from 3.3 to 8.0 s. It now pauses only after 12 rounds.
- **Spaces do not solve additions.** With conservative value choice they solved crowded-town additions with a minimum of 2 or 3 retunings in 4
  to 10 s. Of four with 5 to 10, each variant solved at most one in 14 CPU seconds. Those are left to local search.
- **CPU for each nogood is not the limit.** On real processes, in a town, the spaces' own code is 18% of an agent's CPU. Local search is 19%, and
  nearly all the rest is the cost of frames. So there are 256 spaces, and the evaluation was not tuned further.

They waste CPU in dense satisfiable networks: 60 changes to very-tight-60 took 9 to 19 CPU seconds in the simulator without spaces, and over 150 with.

## The candidate's techniques, again

Median of three seeds: seconds, and the mean share of a shared cell's list that a neighbour was shown. Spaces then started after 2 s.

| Without | tight-500 | offset-cycle:9 | precedence:9 | GEOM20, 20 channels |
| --- | ---: | ---: | ---: | ---: |
| Nothing | 3.1, 31% | 7.8, 15% | 5.4, 15% | 5.4, 50% |
| Everything (textbook) | 2.6, 40% | 50, 21% | 14, 21% | 45, 51% |
| Spaces | 3.1, 31% | CPU limit | 11.5, 15% | 14, 55% |
| Value sets | 2.3, 31% | 7.8, 15% | 5.4, 15% | 5.3, 53% |
| The start window | 1.0, 40% | 7.3, 21% | 4.5, 21% | 5.9, 53% |

| Without | tight-4000 | duplex-2000 | scen11 | 7-w1-f4 |
| --- | ---: | ---: | ---: | ---: |
| Nothing | 3.5, 37% | 4.0, 17% | 6.6, 12% | 2.0, 8% |
| Several nogoods for each dead end | 6.4, 37% | 3.4, 17% | 9.7, 11% | 5.9, 17% |
| Promotion | 3.1, 37% | 3.5, 17% | CPU limit | 19, 22% |

Nearly all of the default's lead over textbook in disclosure comes from the start window. Value sets stay for wide bands: with a separation of 150 they
replace 150 nogoods by 9. One dead end for each channel would solve GEOM60 in 2.8 s instead of 20, but with 2 the default already showed more than
textbook on small random instances (66.22% against 66.16%; 65.55% with 4). Small refutations can still show a few points more: 89% against 85% on private-graph-5.

The gap is larger on two held-out kinds over five operators, and the first guess blamed the spaces. It is not they:

| Share of a list shown | private-sites, seeds 1 and 2 | private-tables, seeds 1 and 2 |
| --- | ---: | ---: |
| Textbook | 83%, 95% | 83%, 83% |
| Default | 97%, 98% | 95%, 93% |
| Without spaces | 97%, 98% | 95%, 92% |
| Also without counting and local search | 91%, 96% | 93%, 85% |
| Also with a static order and one nogood at a time | 81%, 95% | 85%, 85% |

Closing it means running textbook ABT for the first 5 to 15 s of every search, so it is open.

## Non-neighbours can decode codes

The first guess was that handles and codes hide channels. A review showed otherwise: a code never shares a space with a conflicting channel that the
follower can read. `tests/search/correlation.py` applies one decoder to codes and to sealed tokens, until the verdict. It counts decoded over followed
(follower, cell, channel) triples.

| Instance | Plain ABT | Spaces, all codes | Spaces, named codes only |
| --- | ---: | ---: | ---: |
| 2-Insertions_3 | 105 / 178 | 199 / 450 | 147 / 343 |
| private-graph-20 | 375 / 1,650 | 785 / 2,825 | 583 / 2,425 |
| private-graph-12 | 57 / 359 | 80 / 458 | 78 / 448 |
| myciel3 | 63 / 64 | 124 / 126 | 101 / 107 |
| 1-FullIns_3 | 331 / 411 | 496 / 634 | 417 / 566 |
| mug88_1 | 196 / 567 | 427 / 1,265 | 398 / 1,580 |

So sealed tokens always leaked at this rate, and spaces raise the count 1.3 to 2 times. Any nogood that can be reused has the signal. Change counters in place
of truths would end the sharing between spaces, decoy spaces only slow the decoding, and a blind third party to hold the nogoods is a mediator.

What can be protected is the channel in use. For 30 s no space starts from it and none is adopted. That has a price: GEOM60 with 33 channels
takes spaces 9 s with adoption at once, and 39 s with the delay. Never adopting would make the spaces' values mere hints, which P5 forbids. A follower
cannot be kept from knowing which space is adopted, because it adopts the same one.

## Offsets

A value-set nogood under an offset is the image of the author's list, at any budget: a prober with a long list earns the budget with channels that miss.
So only separations widen. Three more paths showed the same list: promotion by unary dead ends, a higher victim that proposes every value in turn, and
the local search that the prober's own moves started. Unary nogoods now promote nobody and start nothing, and the end that breaks the offset rises above the
other. One of two disjoint lists has to be enumerated, so it is the asker's.
