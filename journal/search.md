# The search's backbone: priorities and value choice

Nogood derivation is in `search-nogoods.md`, and local search in `search-breakout.md`.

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

Priorities per cell were measured by splitting each operator into one agent a cell. That is an estimate: a real version would
not pay a hop for internal rules. It doubled or tripled the frames, and would put an author's own cells into its nogoods.

Privacy: the level tells neighbours the logarithm of an operator's dead ends, and the weight its size to three bits.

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

## Not built

- **Nogoods across attempts.** Tokens are sealed per attempt, and any relaxation anywhere invalidates nogoods everywhere, so
  reuse needs a generation from the leader and re-keying. A change that needs more than the longest time slice starts again
  whenever other changes are waiting.
- **Reordering at restarts.** Phases keep nogoods and levels, and never reset the order.
