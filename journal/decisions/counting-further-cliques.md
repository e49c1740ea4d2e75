# Counting five further kinds of clique, and wider usage bounds

Status: adopted.

## Problem

Counting between operators missed six kinds of overfull clique in `tests/support/overfull_instances.py`, on which the other searches need exponential time.
Within one operator, a `max_distinct` above its largest clique, and an `intermodulation` over more than 128 channels, got no verdict.

## Cliques

Each is one more guess in the [count with translated blocks](counting-translated-blocks.md), so the claims and their audit are unchanged. Simulated seconds
for 12 cells, the worst of three seeds. All were undecided after 30 s.

| Kind | Guess | Seconds |
| --- | --- | ---: |
| Channels bonded at any offset | The blocks are sliding windows. The outermost repeat the nearest whole one, because a padded window translates to nothing. | 18 |
| Tables with rows only for both lists; the same with adjacent interference | A member's slots are its held values in each block. The request carries the members' held values. | 25; 23 |

Most of that time is the wait until the lanes have shown the lists. No cell moves for these counts, so they show no further channel.

The first version of the third row built its blocks from the values of all the initiator's neighbours. A member would have received values of a cell that it does not border.
The wire audit failed on that request.

**Built and removed:** guard bands, in 11 s. A member's width was its distance to the initiator, and empty blocks continued the raster past the end of the list.
Their number was the widest distance minus one, so every member learned the distance of a constraint between two other operators. The number of blocks is the
capacity that the count proves too small, so it cannot be padded.

**Built and removed:** an exclusion by a private rule against an own copy of the other member, in 1.1 s. The rule was passed on to the cell that the copy must equal.
The two members then have no constraint with each other, so one received the other's held values as bounds of the blocks. The wire audit found that on a new seed.

**Not built:** an exclusion through a third operator's copy. Its owner would have to add a claim that two aliases are one cell, the member would have to ask for it in the middle
of a count, and the audit would need claims as premises of claims.

## Usage bounds

| Limit | Change |
| --- | --- |
| `max_distinct` counted one clique | The clique is extended by cells of which no three can share a channel. Each group that may share channels then needs half its size, rounded up. The certificate lists those pairs, and the checker recounts. |
| The audit of three transmitters was cubic in the channels | If the cells are at least the rule's distance apart, it allows one pair in each window of sums, which is quadratic. The solver's step bounds it now, at about 170 channels. |

## The disclosure of small refutations stays open

`private-tables` of 5 operators, as the mean share of a list that is shown over seeds 1 to 8. The expected failure uses seed 1.

| Search | Mean | Seed 1 |
| --- | ---: | ---: |
| Textbook ABT | 82% | 87% |
| Default | 86% | 94% |
| A cell that must move prefers a channel that it has already shown | 84% | 94% |
| That, with one nogood for each dead end | 83% | 89% |
| That, with a static order | 80% | 85% |

Regions play no part: the figures of seeds 1 to 3 are the same without them. The cause is promotion, since every agent that reaches the top enumerates its rows. Without promotion, CELAR's scen11 gets no
verdict ([spaces](search-spaces.md)). The preference alone is within the noise, and changed nothing on `tight` and `duplex` (31.2% and 16.1% with and without), so it was not kept.
