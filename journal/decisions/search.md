# The search's backbone: priorities and value choice

Nogood derivation is in `search-nogoods.md`, and the concurrent spaces that replaced most of it in `search-spaces.md`.

Unless marked, figures are simulated seconds from `tests/search/network.py`: real engines, 50 ± 10 ms a hop, 1% of frames
five hops late, no epoch protocol and no CPU time, one seed. Run to run, a figure varies about twofold, so only larger
differences mean anything. ">" is the simulated time that a CPU limit of 20 s reached.

## Problem

Complete search over 20,000 agents with up to 50 cells each, where a cell addition must cost one frame a neighbour, and a hub
with 3,000 neighbours must neither rebuild anything nor broadcast anything to join an attempt.

## Decisions

**An unknown priority is the lowest.** In a change, nobody has heard from its neighbours yet. The first idea was to treat them
as binding, which derives nogoods against agents that may be lower, and those come straight back. With "lowest", every belief
is a lower bound: an agent that believes a peer is higher is right, and the other case is settled by one notice. Without the
notice both ends wait for ever (`test_changes.py`).

**Weight comes from the document.** In a first solve the links arrive during the attempt, so a count of links would change
the order while hubs are already moving.

**Sets are intervals over all integers.** A bitmask over the owner's domain would need that domain. A token has room for about
20 intervals, and a larger set is cut to those around the current value, which only weakens the nogood.

**Repair before SAT.** Duplex pairs can never move one cell at a time, so repair follows ejection chains, under a budget of 24
nodes. On very-tight-2000, 425 of 2,000 agents built a solver.

**Subscriptions are state.** One item per token would queue without bound behind a slow peer. The owner sends one bitmap, which
replaces the last.

## Priority schemes

Pure ABT (`max_breakout_phases=0`), d = an agent's dead ends. Frames are in thousands.

| Scheme | tight-2000 | very-tight-2000 (frames) | geographic-2000 | scen11 | 14-f27 | Cells retuned (minimum 176) |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| textbook | 2.7 | 27.8 (91) | > 44 | > 600 | 113.6 | |
| static | 1.8 | 4.6 (88) | > 11 | > 46 | 19.1 | 280 |
| level = log2 d, the starting design | 1.9 | 3.9 (119) | 6.0 | 3.0 | 4.9 | 677 |
| level = d, close to weak commitment | 1.9 | 7.4 (187) | 2.0 | 2.6 | 5.9 | |
| one agent per cell, chosen levels | 2.2 | > 2.5 (286) | 3.9 | 4.3 | > 3.8 | |
| **level = log2(weight + 8 d), chosen** | 1.3 | 4.4 (81) | 13.7 | 6.0 | 8.4 | 282 |

The last column is 60 changes to tight-2000 that each force a retuning, beside CP-SAT's minimum. On medium-2000 the chosen
scheme retunes 78 against 74.

The starting design shipped first and was wrong for changes. One dead end put a small operator above every hub, the hub had to
move a widely shared cell, and one change retuned 293 cells where 3 suffice. Faster promotion does win on dense instances
without hubs, by 2 to 7 times, but those are far inside their deadline and P9 was not. A static order fails on exactly them.

Priorities per cell were first measured by splitting each operator into one agent a cell. That is an estimate: a real version would
not pay a hop for internal rules (the next section does not). It doubled or tripled the frames, and would put an author's own cells into its nogoods.

Privacy: the level tells neighbours the logarithm of an operator's dead ends, and the weight its size to three bits.

## Priority schemes, second comparison

The first table had no true weak commitment and no reordering. Commit 52e1998 builds them in the engine, and e238f4f removes
them again. Run `python -m tests.search.compare_schemes SCHEME WORKLOAD SEED 25 0` there.

- **Weak commitment:** each dead end lifts the agent above every agent that it has heard of. The level has a cap.
- **Restarts:** the level starts with a round number, which spreads with frames. An agent starts round r + 1 after 8 × 1.2^r dead
  ends. Within a round the order is static, by weight and decayed dead ends, so an agent can fall. Nogoods and values are kept.
  **Promoting restarts** also promote within a round.
- **Per cell:** one real engine for each cell. Frames within an operator take no time and are not counted. It is a model: it has
  no local SAT solver across cells and no rule over more than two, and it never ran under the epoch protocol.

Pure ABT, seeds 1 and 2, simulated seconds, with the mean of thousands of frames in brackets. ">" is where 25 CPU seconds ended.
Contradictions span 15 of 500 operators, from cold. A figure under 1 s is a split in which one operator holds the hard part.

| Workload | Static | Bounded promotion | Weak commitment | Restarts | Promoting restarts | Per cell |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| tight-2000 | 2.0, 2.5 (36) | 1.7, 2.3 (36) | 3.8, 3.4 (48) | 2.3, 2.8 (37) | 3.0, 2.9 (37) | 1.7, 2.3 (46) |
| very-tight-2000 | 9.0, 3.3 (61) | 4.0, 3.3 (65) | > 3.6, > 4.1 (260) | 8.2, 7.5 (97) | 4.9, 9.9 (94) | > 3.9, > 4.3 (135) |
| clique | 2.7, 3.4 (6) | 3.3, 3.6 (7) | 6.4, 6.1 (8) | 2.7, 3.4 (6) | 3.3, 3.6 (7) | undecided at 600 (95) |
| wheel | 7.6, 7.5 (7) | 7.4, 8.1 (7) | 15.5, 16.8 (22) | 8.6, 7.8 (7) | 8.2, 8.9 (7) | 8.7, 9.4 (10) |
| offset-cycle | 4.9, 4.1 (6) | 5.1, 3.9 (6) | 3.2, 3.0 (6) | 4.9, 4.1 (6) | 5.1, 3.9 (6) | 2.7, 3.0 (8) |
| scen11 | > 291, 0.8 (47) | 101, 0.8 (14) | 7.9, 0.8 (3) | 18.9, 0.8 (4) | 6.1, 0.8 (2) | 19.9, > 14 (12) |
| 14-f27 | 20.5, 24.2 (32) | 5.8, 12.1 (18) | > 14, > 15 (152) | 10.0, 8.4 (33) | 7.4, 12.1 (38) | > 2.4, > 2.4 (29) |
| queen7_7-k7 | 15.7, 10.6 (13) | > 53, > 70 (53) | > 46, > 48 (93) | 47.3, 27.1 (36) | 15.9, 34.8 (26) | > 12, > 14 (41) |
| DSJC125.1-k5 | > 30, > 38 (168) | > 28, > 37 (206) | > 19, > 25 (382) | > 25, > 31 (214) | > 34, > 43 (273) | > 18, > 13 (187) |
| 2-f25, unsatisfiable | 21.5, 0.1 (7) | 37.9, 0.1 (14) | 35.2, 0.1 (28) | 33.2, 0.1 (13) | 36.1, 0.1 (13) | > 11, 0.4 (11) |
| mug88_1-k3, unsatisfiable | 27.4, 66.3 (5) | 40.4, 44.7 (12) | 48.9, 45.6 (69) | 41.4, 49.6 (11) | 44.9, 42.9 (15) | 57.1, 53.3 (43) |
| GEOM40-k27, unsatisfiable | 0.0, 38.6 (1) | 0.0, 44.2 (1) | 0.0, 54.3 (3) | 0.0, 42.9 (1) | 0.0, 48.1 (1) | 0.4, 41.1 (1) |
| 2-FullIns_4-k5, unsatisfiable; seed 3, 110 CPU s | > 374 (486) | > 401 (601) | > 205 (849) | > 344 (579) | > 393 (617) | > 108 (405) |
| 800 changes: cells retuned, minimum 2,448 | 2,925 (42) | 2,925 (43) | 2,916 (104) | 2,925 (43) | 2,925 (44) | not run |

| Scheme | Gains alone | Costs | Privacy |
| --- | --- | --- | --- |
| Static | Usually the fewest frames; best on queen7_7 and 2-f25. | Loses on scen11 and 14-f27. | Discloses only the weight. |
| Bounded promotion | Best or level on both generated workloads and 14-f27. | Up to 2.4 times the frames of static in a refutation. | Also the logarithm of the dead ends. |
| Weak commitment | scen11 and offset cycles. | Up to 8 times the frames; diverges on very-tight. | Every dead end, to everyone it sends to. |
| Restarts | The dense satisfiable instances, by up to 16 times. | About twice the time and 1.5 times the frames on very-tight. | The logarithm of recent dead ends in each round. |
| Per cell | Offset cycles. | Nogoods replace the local solver; clique elimination did not finish (cause not examined). | Breaks P5: nogoods named up to 21 private cells to other operators. |

Promoting restarts were the only candidate, but local search covers the same instances. With it on (last argument 12), seeds 1 to 3:

| Workload | Bounded promotion | Promoting restarts |
| --- | ---: | ---: |
| scen11 | 37.3, 0.8, 20.0 | 6.1, 0.8, 9.8 |
| 14-f27 | 5.8, 12.1, 8.1 | 5.6, 10.1, 11.1 |
| queen7_7-k7 | 126, 14.9, 21.5 | 69.6, 74.1, > 60 |
| GEOM60-k33 | 14.6, 1.4, 9.8 | 43.0, 1.4, 9.0 |
| DSJC125.1-k5 | > 30, > 82, > 92 | > 26, > 59, > 68 |
| 2-f25 | 78.3, 0.1, 17.0 | 54.2, 0.1, 13.8 |
| mug88_1-k3 | 40.4, 44.7, 39.0 | 44.9, 42.9, 55.6 |

They win two rows, lose two and are slower on the generated workloads, so bounded promotion stays. No order refuted 2-FullIns_4-k5.

## What each part gains alone

| Variant | tight-2000 | very-tight-2000 | geographic-2000 | scen11 | 14-f27 |
| --- | ---: | ---: | ---: | ---: | ---: |
| chosen | 1.3 | 4.4 | 13.7 | 6.0 | 8.4 |
| single-value literals | 1.9 | 6.7 | 5.9 | 4.2 | 17.3 |
| 1 unanswered nogood | 1.6 | 5.1 | 14.4 | 12.2 | 10.7 |
| 16 unanswered nogoods | 1.6 | 5.2 | 9.8 | 18.1 | 4.7 |

Each gains less than the starting study found, and most differences are within the noise. The limit is 4 because it throttles
a diverging search: with 16, very-tight-20000 sent 2.1 to 2.6 million frames in its first simulated second and a half, and
with 4 it sends 0.7 million. The level function and the seed also differ between those runs.

## Tried and dropped

On very-tight-5000 with a static order, violated constraints after 35 CPU seconds were 654. None of these made it converge:

| Idea | Violated |
| --- | ---: |
| derive a nogood only after the dead end has lasted 150 ms, or 400 ms | 485, 657 |
| a hub waits up to 300 ms between moves | 490 |
| a channel costs more for each nogood that named it | 1,182 |
| conflicts cost more with a larger neighbour | 1,144 |

The delays only traded messages for time. The last one stayed, in a milder form, for changes: it makes a small neighbour move
before a hub.

## Bugs worth remembering

- A dead end stayed "awaiting an answer" while its reasons still excluded the same channels, although the culprit had moved to
  a value that the nogood did not cover. The textbook variant deadlocked on 5 of 40 seeds. It now compares the values.
- After a restart, terms cached the ranks from the first stored nogood, and later rows raised them unnoticed. Two holders each
  forwarded to the other. The leader's stall retry hides such deadlocks, so the engine tests run without a leader.

## The start of a cold solve

Of medium's 19 frames an agent (5,000 operators, full simulator), 10 are the first on each link and 8.7 correct a value that was
chosen blind. Each order below delays an agent's first choice and its first frames. Search alone, 8,000 operators, one seed:

| First choice | Medium: s, frames an agent | Tight: s, frames an agent, nogoods |
| --- | ---: | ---: |
| all at once | 0.7, 19.6 | 2.4, 33.1, 8,742 |
| hubs first, 80 ms for each halving of the weight below 256 | 0.9, 13.0 | 2.4, 25.0, 6,420 |
| small agents first, 80 ms for each doubling | 1.3, 12.6 | 2.5, 24.0, 4,785 |
| random within 0.64 s | 1.2, 11.3 | 2.2, 21.7, 4,742 |
| random within 1.28 s | 1.7, 10.8 | 3.3, 21.9, 4,710 |

Hubs first was the obvious design, and it lost: hubs then choose blind and conflict with each other. Random within 0.5 s was kept
(3b1b71f), and it discloses nothing. Starting the hubs after all others, so that they choose against every neighbour's first value, did
not help tight-14000 either: 9,400 to 10,700 nogoods in five variants, against 9,400 and 10,100.

In the full simulator the window takes medium-5000 from 19.0 to 11.9 frames an agent, and from 2.25 to 2.35 s. **On one machine it
gains no time**, because a process that joins 670 agents to the attempt already starts them in sequence. Real processes, 20,000
operators, seed 61, cf50d6d, alternately (`python -m benchmarks.timeline`, which reads the verdict and does not verify the values):

| Window | Medium s | Thousands of messages | Tight s | Thousands of messages |
| --- | --- | --- | --- | --- |
| 0 | 4.9, 4.3, 4.7 | 290, 307, 307 | 9.2, 9.3, 7.6 | 538, 516, 500 |
| 0.5 s | 4.2, 5.2, 4.6 | 278, 268, 279 | 10.3, 8.5, 9.0 | 493, 519, 521 |

It stays for the deployment with a machine for each agent, which the simulator models. That has not been measured on separate machines.

Pruning on bitmasks and a cache of rule masks cut the search's function calls on duplex-3000 from 16.3 to 13.1 million, with the same
moves. Pruning went from 22% to 7% of that profile.

## Against the textbook variant

Search alone, 20,000 operators, seeds 61 to 63, simulated seconds.

| Workload | Textbook | Default | Ratio |
| --- | ---: | ---: | ---: |
| tight | 12.4, 15.0, 17.5 | 6.3, 3.8, 3.2 | 2.0, 3.9, 5.4 |
| duplex | 17.8, 18.7, 16.4 | 3.0, 2.7, 2.7 | 5.9, 7.1, 6.1 |
| very-tight | > 177, > 188, > 163 | > 43, 9.0, 15.0 | unknown, > 20, > 10 |

">" is where 280 CPU seconds ended. Very-tight ran at cf50d6d. At f891056 the default left seed 61 undecided at 79 s.

The aim of 10 is missed on tight and duplex. Both variants derive about 16,000 nogoods on tight, and the default only does more of them at
once. Its last seconds are a few chains in which a nogood climbs through ten agents of rising rank, one hop each, and climbs again after each
move at the top. Nothing below shortened them. Tight-8000, mean of six seeds, with a standard error of about 0.25 s:

| Variant | Seconds | Nogoods |
| --- | ---: | ---: |
| default | 3.2 | 5,600 |
| start window 0, or 0.25 s | 2.7, 2.9 | 8,670, 6,600 |
| a dead end counts as 64 constraints, not 8 | 2.7 | 5,300 |
| 16 unanswered nogoods | 2.8 | 5,700 |
| no composition | 2.7 | 4,780 |
| composition after two dead ends on one cell, not on one agent | 3.3 | 5,370 |
| the same, and repeated dead ends on a cell promote 33 times as fast | 3.5 | 5,600 |
| a conflict is cheaper if the peer's earlier channel would avoid it | 3.0 | 5,520 |
| a conflict costs more with a promoted peer | 2.8 | 5,550 |
| a higher agent volunteers a move that has no conflict | 3.3 | 5,540 |
| composition by cell, 64 constraints and 12 nogoods together | 2.5 | 5,210 |

The last row looked like a gain. On six new seeds it took 3.2 s against the default's 2.8 s, so it was selection among noise.

Two more were dropped:

- **Delaying a value that violates nothing** by 0.4 s saved 4% to 10% of the frames and cost 32% to 39% more votes.
- **Eager unary nogoods.** As a bound, one round of arc consistency was applied centrally and for free. Tight-8000 then took 1.9 s and 2,670
  nogoods instead of 2.9 s and 5,500, but the round would be up to 9,700 more nogoods, and would disclose the extent of every narrow domain.

## Retuning

Streams missed twice the minimum because of single changes, such as 280 cells where 43 suffice. A large agent tries a channel, displaces
its neighbours, receives a nogood and tries the next. The displaced cells stayed where they were, and every later choice avoided them there.

800 changes that force a retuning, each applied to one of four solved tight-2000 networks, search alone. The last column resamples
streams of 12 such changes.

| Variant | Cells retuned (minimum 2,448) | Worst change | Frames | Streams over twice the minimum |
| --- | ---: | ---: | ---: | ---: |
| no restoration | 3,909 | 276 | 38,700 | 12.6% |
| return only without any conflict | 3,203 | 163 | 42,000 | 3.5% |
| the same, and repair prefers committed channels more strongly | 3,290 | 145 | 43,700 | 6.0% |
| return whenever no hard reason forbids it | 3,024 | 102 | 41,300 | 2.2% |
| **return by cost, with a moved neighbour's two channels at half cost each (2750488)** | 2,925 | 63 | 43,500 | 0.6% |

A return must accept conflicts, because the neighbours that block it are those that the cell displaced. One restoration a cell gave
2,968 and eight gave 2,922. Other conflict costs changed nothing. The mean time of these changes stayed at 0.25 s.

The full simulator, on streams of 100 additions and tightenings of tight-2000 and new seeds, is less good:

| Seeds | Restoration | Retuned, minimum | Streams over twice the minimum | Worst stream | Latency p50 |
| --- | --- | ---: | ---: | ---: | ---: |
| 21 to 28 | off | 527, 242 | 4 of 8 | 3.14 | 0.32 s |
| 21 to 28 | on | 382, 243 | 1 of 8 | 2.14 | 0.32 s |
| 29 to 44 | on | 598, 466 | 0 of 16 | 2.00 | 0.32 s |

On real processes at f891056, `python -m benchmarks.suite retuning --changes 60` retuned 13, 42 and 21 cells for seeds 71 to 73, against
minima of 12, 28 and 20.

Three simulated streams on medium retuned exactly the minimum. What remains is a choice between two conflicts of which one starts a long
chain, for example 24 cells where 7 suffice. An agent cannot see that, and nothing undoes a chain that succeeds.

## Long steps

The steps of 1.3 and 2.7 s on FCC problems were wall-clock times on a loaded machine, and did not recur: sampling the steps of four
of the large problems for 50 to 130 CPU seconds each, and of the whole domain for 45, found none above 0.23 CPU seconds. It showed two paths with no
useful bound, at 20 to 60 µs a conflict or more: keeping the current values (50 calls of 200 conflicts) and composition (400 calls of 50). Repair
also took up to 0.19 s scanning tables. A step now stops that optional solver work after 1,500 conflicts (e5c74ed), and repair
caches rule masks. The longest step over all eight FCC problems was then 0.28 s of wall-clock time, within 100 CPU seconds each.
