# Counting on held values

Counting in 0.3.0 ([search-counting.md](search-counting.md)) sent whole lists to a clique's members, slots with a bystander's list to a
non-neighbour, and private distances and table rows as footprints. 94785b8 is the last commit with it. The rule is now that a message
describes its sender's cell only by held values, intervals between them, and a yes or no.

## Options

| Option | Outcome |
| --- | --- |
| Blocks of values that the two ends of one link have held | Not built. The initiator would have to hold its whole list in turn only to send it, which shows more. |
| The same blocks for all members, from the values that the clique has held | Chosen. Every member is a neighbour of every other, so it receives those values anyway. |
| No channel in a request, only references to the neighbours' values | Not built. A queue replaces unsent values, so two receivers have different histories. |
| Blocks for each member, over held values | Not built. They are the rows of the initiator's table with a third operator. |
| Both ends of a link send a keyed digest of their blocks, and the initiator compares them | Not built. It is a yes or no, and would refute `overfull-plans`, but only with complete tables and equal widths. It needs a second kind of claim and audit. |
| Weights for wider cells | Not built. A weight is a distance of a constraint with a third operator. |

All members have the same blocks, so the last step needs no certificate and no document: it compares the claims. The protocol went from
783 lines to 620. `Footprint` remains for the local solver and for stored proofs.

A member whose list has room for the clique leaves without moving. Otherwise a cell with a short list and three neighbours would retune
all of them.

## What failed on the way

Simulated seconds in `tests/search/network.py`, one seed, 30 cells.

| Version | `-blocks` | `-distances` | `-clique` |
| --- | ---: | ---: | ---: |
| Start at a dead end 0.5 s after the first; report only values outside the blocks | over 11 | 6.8 | 4.9 |
| Start as in 0.3.0; report all held values; take any channel without a conflict | 3.9 | 4.5 | 2.6 |

The trigger was dropped as needless, which the earlier journal had already refuted: `-blocks` sent its first request after 8.9 s. With only
the outside values, each filled gap shifted the intervals and opened another, for 13 rounds.

## Times

Seconds to the audited verdict on three processes under the reference WAN, seed 101, on a shared machine. Where there are three runs, the
last two alternated. The number after a kind is its span.

| Input | 0.3.0 | Held values |
| --- | --- | --- |
| `bonded_channels_as_tuples` | 2.1, 2.4, 3.2 | 3.1, 3.6, 3.0 |
| `clique_16` | 2.8, 2.8, 3.2 | 2.5, 3.7, 2.8 |
| `clique_8_separation_2` | 3.2, 2.8, 2.0 | 2.7, 2.4, 2.3 |
| `clique_9_unequal_lists` | 2.7, 2.4, 2.6 | 2.3, 2.4, 2.5 |
| `one_operator_13_cells` | 0.3, 0.3, 0.3 | 0.3, 0.3, 0.3 |
| `overfull-blocks-12` | 3.2 | 3.8 |
| `overfull-blocks-30` | 4.9, 5.9, 5.2 | 8.9, 7.1, 6.9 |
| `overfull-clique-12` | 2.9 | 2.5 |
| `overfull-clique-30` | 3.4, 3.1, 3.3 | 3.3, 4.0, 3.4 |
| `overfull-distances-12` | 2.2 | 2.9 |
| `overfull-distances-30` | 3.5, 2.9, 3.1 | 11.1, 6.5, 5.2 |
| `overfull-lists-12` | 2.8 | 2.5 |
| `overfull-lists-30` | 2.7, 3.7, 3.2 | 3.6, 2.8, 3.1 |
| `overfull-plans-12` | 2.8 | over 60 |
| `overfull-plans-30` | 4.3 | over 60 |
| `overfull-sites-12` | 2.1 | 2.3 |
| `overfull-sites-30` | 2.7, 2.6, 2.3 | 3.1, 2.9, 2.8 |
| `overfull-subset-12` | 2.4 | 2.2 |
| `overfull-subset-30` | 4.5, 4.5, 4.3 | 4.2, 4.1, 3.9 |
| `private-clique-12` | 2.9 | 2.8 |
| `private-clique-20` | 4.5, 4.9, 4.2 | 4.3, 4.2, 4.7 |

Towns, as simulated seconds, with a limit of about 12 CPU seconds (3 to 5 simulated ones):

| Kind | Refuted before | After | Share of lists shown, where both refute |
| --- | --- | --- | --- |
| `excess-disk`, 4 seeds | 4, in 1.4 to 1.9 s | 4, in 1.1 to 1.3 s | 71 to 78% before, 50 to 62% after |
| `excess-buildings`, 5 seeds | 4 | 0 | |
| `excess-sectors`, 5 seeds | 1 | 0 | |

The lost cliques have cells of widths 1, 2 and 4, and tables with rows only for the two lists. On real processes the other searches
refuted seeds 1 and 2 of `excess-buildings` in 15 s each, against a published 3.3 and 4.0 s. The unsatisfiable FCC problem is still
refuted, in 1.3 simulated seconds. Of the 14 cliques in `tests/search/overfull_instances.py`, 5 are still counted. The other 9 are undecided
after 11 to 15 simulated seconds at 12 cells, and by then their values have shown the whole lists. So on these kinds the rule costs the
verdict and saves no disclosure.

On cold solves of 1,000 operators, counting took 2 to 4% of the search's CPU on `duplex` (7 to 8% before), and 9 to 16% on `tight` (5 to 11%
before), in two runs each.

## Literals

A literal under a separation was widened to every channel of the same effect, whose bounds are two channels of its author. It now ends on
values that its owner sent. A receiver that tries its channels in order gains little from that: a separation of 150 needs 150 nogoods
again, not 9. One that tries the farthest channel next needs 2.

## The bound against textbook ABT

`geographic` with 300 operators was published at 22%, from one run. It depends on the seed of the simulation: 37, 43 and 43% in 0.3.0, and
24, 42, 40 and 40% after this change, against 32% for textbook ABT. The first guess was counting. The cause is the spaces, which start in
the runs that last over 8 s: a move that is forced in any of 256 spaces is outside the budget. Without spaces one run showed 25%.

On the search with one scheduler (60a4e61), seeds 2 and 3:

| Change | Share | Simulated seconds |
| --- | --- | --- |
| None (seed 2) | 41% | 24 |
| 16 dead ends for a channel, not 4 | 31, 35% | 24, 23 |
| 48 | 31, 36% | 26, 26 |
| Spaces after 20 s, not 2 | 38, 38% | 23, 22 |
| That, and 16 dead ends | 28, 35% | 32, 30 |
| A tick is a dead end only if 32 of 512 lanes need a further channel, and else a fraction | 34, 38% | 23, 21 |
| That, and spaces after 10 s | 24, 31% | 20, 23 |

Lanes and spaces each show the lists if the other does not. One noisy lane was enough to earn a channel.
