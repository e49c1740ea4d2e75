# A population of local searches

This replaces [search-breakout.md](search-breakout.md) and [search-inference.md](search-inference.md). "Model" figures come from a
throwaway C++ model of cells with binary constraints, 50 ms one way, and instant selection. A model figure is the mean time to a solution
over runs that share a budget, and vN is no solution, with N violations at best. Most rest on one to eight solutions, so a factor of two
is noise. "Engine" figures are simulated seconds from `tests/search/network.py`, one run each. td and ts are town-disk and town-sectors
alone, with their seeds. All tuning used those, the cities of the same kinds, the planted kinds and public instances (FCC included).
The final figures are in [the later measurements](../reviews/measurements-before-0.7.0.md).

## Problem

Full towns were undecided after 600 s, and the phases made backtracking and breakout wait for each other.

Wrong guess: that a few dozen independent breakout lanes would do. In the model, the old breakout solved none of ten towns in 4,000 s, and
the best single lane solved three. A *central* tabu search over partial assignments with vertex weights needed 0.2 to over 3 million moves,
and one lane makes some tens of moves a second. So lanes are NumPy columns: 512 of them cost about as much as handling their items.

## The move rule

Model, 256 lanes with selection, a tick of 100 ms, budgets of 500 to 1,600 s.

| Weights | td1 | td3 | td4 | td5 | ts1 | ts2 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| For each constraint and lane | 79 | v1 | v1 | 533 | v2 | 800 |
| Also shared, for each constraint | 178 | v1 | v1 | 1,600 | v2 | v1 |
| The same with 2,048 lanes (budget 200 s) | 50 | v1 | v1 | v1 | v1 | 200 |
| Shared for each constraint, weighted selection, restarts every 40 s | 195 | v1 | v1 | 796 | 794 | 190 |
| Shared for each constraint, weighted selection, channel penalties | 800 | v1 | v1 | v1 | v2 | 400 |
| Shared for each *tuple*, memory of 300 s, weighted selection | 55 | 600 | 200 | 300 | 60 | 38 |
| The same, with noise relative to the mean cost | 86 | 600 | 150 | 120 | 55 | 46 |
| Multiplicative tuple weights | 86 | 150 | 100 | 120 | 55 | 55 |
| The same without weights in each lane | 125 | 500 | 500 | 500 | 100 | 83 |
| Multiplicative, relative noise | 62 | 250 | 125 | 250 | 56 | 56 |
| The same without selection | v4 | v4 | v3 | v3 | v3 | v4 |

Printing the best lane showed why the first rows fail: the most constrained cells kept their channels for minutes, around a state with one
violation. An early trial of tuple weights, with a memory of 50 s and unweighted selection, had gained nothing, and nearly ended that line.
The defaults are the rounded best of about 25 random settings.

Other options, each by itself:

| Option | Result |
| --- | --- |
| Annealing at a fixed temperature | None of ten towns in 4,000 s with one lane. |
| Moves of cells without a conflict | Three times the work, and worse on eight of nine public instances. It would also show channels without a conflict. |
| An "unassigned" value with vertex weights | 2 to 3 times slower on six towns. |
| Cycles of the temperature | No gain on three FCC problems. |
| A tick of 50 ms; 150 ms | Geometric mean over seven towns 92 s and 257 s, against 120 s. 50 ms doubles the frames. |
| The mover does not wait a tick | 394 s against 257 s, at a tick of 150 ms. |
| A cap on the growth of a tuple weight | 63 s against 93 s, on four towns and a city. |
| No tuple weights | le450_15b stays at 90 violations, and takes 57 s with them. |
| Tuple weights from the start | small-operators with 2,000 operators stays at 130 violations. It takes 48 s if they start below 40 violations. A threshold on violations would exclude le450_15b, so they start later in a larger population. |
| Pair moves | Engine: rlfap 14-f27 in 11.8 s with the spaces off, against a run stopped at 16 s with them on. Not a clean comparison. |

The single lane needs other constants. On very-tight at 20,000 operators, an increment of 0.2 left 421 violations after 90 s, and 0.8 left 57.
No setting finished alone.

## Selecting a lane without a central party

- A flood of distances to the nearest conflict was not built: parts of a town would pick different lanes.
- A population over all touched cells was not built: rural cells connect the towns, and one lane would have to solve all ten at once.
  With the boundary as a cost and three neighbours to join, the population of a town among 2,000 operators was exactly as large as the town.
- Echo waves need no repair of a tree, and carry the totals for selection.

Faults of the first versions:

- A cell that left a population returned to its committed channel while its neighbours had not left yet, and so broke the winning lane.
- The rural cells around a solved town did not yield within ten ticks, and the town formed a population five more times, for 25 s.
  A constraint on a winner now starts with a high weight, and the tuple weights end with the population.
- Adoptions from the first second took tight from 4.3 s to over 18 s. With a head start for backtracking it took 5.2 s.
- Limiting the rate of backtracking at every thrashing agent took tight to 22 s. Only widespread conflict does that now.
- Without the census, 26,560 cells of small-operators were in populations after 2 s.

## What only real processes showed

- **The tick must cover a round trip.** With one-way delays of 50, 70 and 110 ms and a tick of 100 ms, the model took 68 s, took 108 s, and solved
  nothing; a tick of 200 ms at 110 ms took 134 s. Any loaded machine has such delays. le450_15b was undecided after 250 s on 8 processes,
  and took 122 s on 6 once the waves measured the delay.
- Competing waves replaced each other for ever when a wave took longer than its timeout: 2,859 timeouts and no complete wave on duplex. The probe now carries the timeout.
- An agent with an outdated sketch could end widespread conflict for all, and slow agents spread their count over several rounds.
- CPU is the limit. One town kept 7 cores busy. In a profile of three towns on 8 cores, the lanes had 17% and the concurrent spaces 27%;
  on small-operators with 2,000 operators, 5% and 34%.

## Disclosure

Engine, one town among 2,000 operators (town-disk, seed 2): the mean share of a shared cell's list that a neighbour was shown.

| Search | Town cells | Rural cells |
| --- | ---: | ---: |
| Default, solved after 44 s | 100% | 13.0% |
| Backtracking alone, undecided after 50 s | 100% | 13.0% |

Selection, the weights and the census add no channels, only the totals that docs/search.md lists. Pair moves add a channel of a cell whose
partner is in conflict. Their effects on these shares were not measured separately.

## Open: the planted kinds at 20,000 operators

On very-tight, duplex and geographic, one population spreads over the hubs' core or all cities (8,104 cells on geographic), and a wave takes 3 to 10 s.
On 14 processes, very-tight's population solved after about 370 s, formed again for its boundary, and was undecided at the timeout. Populations had started
within a minute, so the census either reached the agents late or ended early. That is the next thing to trace.

Ten cities on 16 loaded cores got about one wave in 6 to 10 s each, and several formed new populations after their win.

Tried and dropped: after a large population's win, a cell joins again only for a conflict of its own. On small-operators with 200 operators, two of seven seeds then
went through 8 and over 19 small populations, for 44 s and over 74 s. The others took 10 to 17 s.

### On `duplex`, the lanes and the spaces are the cause

With 6,000 operators, the engine took 5.5 simulated seconds by default, and 5.1 s without local search. These are single runs with 20,000
operators on real processes under the reference WAN, on a machine that they shared with other runs. Times are those of the solve.

| Variant | Processes | Result |
| --- | ---: | --- |
| No lanes and no spaces | 16 | Solved in 22.5 s, and verified |
| No spaces | 9 | 3,108 votes after 67 s |
| No lanes | 9 | 3,554 votes after 74 s |
| `start_activity` 12 | 14 | Undecided after 150 s |
| `start_activity` 32 | 9 | 10,195 votes after 73 s |
| An agent starts neither for 20 times the lateness of its first choice, at most 60 s | 16 | 19,456 votes after 130 s |
| It also joins neither, and stops its neighbours' spaces; the first 0.5 s of lateness do not count | 16 | 19,429 votes after 128 s |

Neither head start was kept. The guess, not traced, is that agents whose first choice was on time still start both. The first row was not repeated on 9
processes. Not tried: one head start for the whole attempt, which the leader ends when the count of votes stops rising.
