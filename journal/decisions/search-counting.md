# Counting nogoods

None of the five inputs with more mutually exclusive cells than channels was refuted in 180 s, and neither was a full town with one cell
too many. Clique elimination sent 2^k nogoods, and needed distance 1, equal lists and at most 13 cells. 385128f still has it, with
bridges and composition.

Unless a line says otherwise, times are simulated seconds in `tests/search/network.py` (the search alone, no CPU time), one seed. The
rest of the search changed during this work, so compare figures only within a table.

## What the cores are

Cores that are minimal over cells, from CaDiCaL. "Countable" means that a linear program with clique inequalities over (cell, channel)
pairs refutes the core. Its cliques were separated greedily, so "no" is evidence and not proof.

| Instance | Core cells | Conflicts | Countable |
| --- | --- | --- | --- |
| `excess-disk`, seeds 1 to 5 | an 11-clique on 10 channels | 7,000 to 16,000 | yes |
| `excess-sectors`, seed 1 | a 7-clique with widths 3 and 1 | 125 | yes |
| GEOM60, GEOM40b, GEOM80, RLFAP 2-f25 | cliques of 5, 6, 7 and 10 | 2,000 to 42,000 | yes |
| `excess-sectors`, seeds 2 to 5 | 30 to 55, none adjacent to all | 900 to 27,000 | no |
| `excess-disk`, seed 101 | 75 | 22,000 | no |
| GEOM30a, GEOM40 | 6-cliques with mixed distances | 1,700 and 4,600 | no |
| 2-FullIns_4 | 19 | 2,400 | no |

The unsatisfiable FCC problem has a clique of 16 on 15 channels. The first guess, from 13 disk-model towns that all had one, was that
nearly every town has an overfull clique. Of 23 generated towns, counting refutes 12.

## The protocol's shape

| Option | Outcome |
| --- | --- |
| A chain: each member subtracts itself from "at most k of these channels are in use" | Not built. 30 hops, and as many for the audit, are 3 s or more before any trigger. The clique must be chosen greedily on the way. |
| Neighbours send anonymous clauses, and the initiator runs a SAT solver | Not built. It would also decide the GEOM cliques, but it ships domains and constraints. |
| A distance for each edge in the reply | Not built: it shows a constraint to a third party. A guessed footprint and one bit for each edge suffice. |
| A star with stages | Chosen. Depth 2, and the topology comes before any channel. |
| Claims about a cell that the initiator reaches only through a neighbour's private rule | Not built. Even "its list is within yours" describes a cell that is not shared. |

Each part alone, on the 30-cell clique that needs it. With all parts, each was refuted in 1.4 to 4.5 s.

| Without | Instance | Result |
| --- | --- | --- |
| widths from 2d - w | widths 2, 4 and 6 | over 20 s |
| widths from d | the wider cell sets the distance | over 20 s |
| slots | bonded channels | over 20 s |
| blocks of conflicting channels | a separation written as a table | over 20 s |
| clipping a slot to its block | tables with some adjacent channels | over 20 s (no change on the FCC problem) |
| sliding windows | bonds of 2 and 3 at any offset | over 13 s, at the CPU limit |
| slots from members | unequal lists, and tables over those lists only | over 23 s, at the CPU limit |
| relays | three exclusions through equal cells of other operators | over 20 s |

## When to start

| Trigger | 16-clique | 30-clique |
| --- | --- | --- |
| A cell's 8th dead end | 10.0 | 11.7 |
| Its 2nd | 1.7 | 2.4 |
| A dead end 0.5 s after its first (24 seeds) | 3.8 to 4.9 | 2.4 to 9.3 |
| Any step 0.5 s after its first (24 seeds) | 1.8 to 2.4 | 2.6 to 3.2 |
| The same, if three neighbours have moved (12 seeds) | | 2.7 to 3.8 |
| That, once local search paused backtracking (6 seeds) | | 3.8 to 6.2 |
| With moves that cause a pause counted as dead ends (6 seeds) | | 1.3 to 1.7 |

A count of dead ends was the wrong measure: promotions rotate them through a clique, one for each hop in total. Starting at any step cost
1,211 requests on `tight` with 1,000 operators, and requiring moves 412. Checking for moves only once gave 10 s tails. After later changes
to the rest of the search, 30-cliques take about 3 s.

The link budget of two dead ends for each channel would need 58 dead ends on each of 29 links. So counting has its own gate, which is
evidence of an overfull clique, and reports what it shows to the same record. The backoff factor of 4, the minimum clique of 4 and the
500 search nodes were set once and not tuned. With 500 nodes the branch and bound agrees with enumeration on 200 random graphs of 9 cells.

## Disclosure

The share of (cell, neighbour, channel) triples that counting named in satisfiable towns:

| Filter before channels are named | `town-disk` | `town-sectors` |
| --- | --- | --- |
| The clique must be overfull with the members' current values (15 s) | 14 and 20% | 49 and 58% |
| Also with their values at earlier dead ends (15 s) | 0 and 1% | 2 and 0% |
| The same, with local search and spaces running (18 to 30 s) | 5 and 8% | 17 and 8% |

The last row is probably higher because backtracking has fewer dead ends there. Using the values of lanes and spaces was not tried. On
`loose`, `medium`, `tight` and `duplex` the share is 0.0%.

## The local solver

The first version returned a core for an overfull clique. Three splits of school1_nsh and the FCC problem still stalled, on exactly full
cliques. Lemmas cover both cases. On 60 random operators of 45 cells, with as many channels as their largest clique:

| | Undecided after 200 slices | CPU s |
| --- | --- | --- |
| No counting | 3 | 11.3 |
| Overfull cliques | 3 | 11.7 |
| Also exactly full ones | 0 | 1.4 |

Two of the three splits still stall their local solver. One operator's 30 cells on 29 channels take 0.1 s.

## The audit

Expanding every claim into clauses took 1.4 s at the initiator of a 30-clique, and 3.2 s with tables. Checking what one entry or premise
states outright takes 0.02 and 0.04 s. The remaining goals are solved without the at-least-one clauses, so that the solver does not enter
the pigeonhole problem. Doing only that hung on lemmas of exactly full cliques, which need those clauses, so the two modes alternate.

## Held-out kinds

At 30 cells on real processes, `overfull-sites`, `-distances` and `-subset` took at most 4.3 s. **`overfull-plans` missed:** one seed was
undecided at 60 s, and the other took 16 s. An earlier simulated run had shown the miss too, and prompted the slots from members and the
concurrent guesses, which were developed on other instances and did not fix it.

The kind was then read, so it is no longer held out. An `allowed` table conflicts with every integer that it does not list. Those
integers became part of the slots, and a third member with a `forbidden` table could not exclude them. Slots are now clipped to the listed
channels, and the kind takes 4.3 to 5.4 s.

Counting refuted 4 of the 10 held-out towns, in 3.5 to 5.1 s on real processes, and none of four `private-tables` and `private-sites`.

## Other techniques

Without composition, offset-cycle:15 took 176 s, `private-graph` with 20 operators 93 s, and mug88_1 90 s. The concurrent spaces took
them to 16, 25 and 24 s, so neither composition nor bucket elimination was rebuilt. Composition had taken 3.9 s on the first.
