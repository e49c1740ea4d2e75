# A read-only problem, and what the search could lose

The design review asked for an immutable `LocalProblem`, 7,000 lines and 53 constants. **The first is done, and the other two are missed.** This work took
the package from 8,088 to 8,157 lines, and left its 91 constants, counted by the method in [sparse-changes.md](sparse-changes.md#constants).

## An assignment for each attempt

Values, conflicts and ranks were fields of the cells, the peers and the problem, and `scope.close` reset some of them. Values outlived an attempt on purpose,
so that a hub's next attempt need not scan its arcs.

| Option | Verdict |
| --- | --- |
| Copy the cells, peers and arcs for each attempt | Not built. It costs the hub's size. |
| Put the views into the assignment too | Not built. The core sets views, also between attempts, and each read of an arc's mask would need a lookup. |
| **The problem keeps the conflicts of the committed channels, and an assignment starts from a copy** | It costs the cells and those conflicts. |

So the problem is read-only to attempts, but not frozen: the engine still applies the core's documents, links, views and committed channels in place. An attempt
leaves behind only its counters and its neighbours' weights, which the engine owns, and a pure cache of rule masks. `test_problem.py` checks that no step writes
to the problem, and that an addition executes the same number of lines with 5 and with 5,000 links. The change added 110 lines.

**Traces.** Seventeen simulated workloads gave the same times, messages, bytes and nogoods. The first guess was that the fault seeds would too, but several of
seeds 1 to 60 differed, with `--faults` and with `--losses`. There were three causes, all of them state that leaked through the problem:

1. The order of an attempt's first conflicts depended on earlier attempts.
2. The start of a cold solve waited for the view of an operator without a link, until its random delay ended.
3. An attempt in which a neighbour was offline erased that neighbour's weight.

With the first conflicts sorted in both versions, and the other two removed from the old one, all 173,000 lines of those traces were equal.

| Cost | Before | After |
| --- | --- | --- |
| Instructions, engines alone, cold `very-tight` of 600 | 5.86 G | 5.95 G, and 5.94 G with one loop inlined |
| Instructions, full simulator, `tight` of 300 with 300 changes | 6.23 G | 6.23 G |
| `client_paths`, large hub: a patch until its epoch | 42.8, 42.0, 45.9 ms | 43.8, 43.2, 42.0 ms |
| The same, until its reply | 18.2, 18.5, 18.1 ms | 21.6, 21.9, 17.9 ms |

Cachegrind counted the instructions, less those of an empty run. They include generating the workload. The engines alone thus need 1.4% more, probably because
a view now updates two objects. The times are alternating runs on a busy machine.

## Ablations

Each figure is the geometric mean of variant over default, on the same instances and seeds, in `tests/search/network.py`. After ± is its standard error.
Time is simulated. "Shown" is the share of a list that neighbours saw. CPU times varied by 15% between identical runs, and are left out.

### Local solver

*Cold* is seeds 1 to 4 of `tight` (1,000 operators), `very-tight` and `duplex` (600), `geographic` (300), 7-w1-f4 and both rings of 15. *Changes* is 2,000
withdrawals of a channel in use, in `tight` (2,000) and `duplex` (600). Each counts at most 30 retuned cells, which hides the worst ones.

| Without | Cold time | Cold frames | Frames of changes | Retuned | Decision |
| --- | --- | --- | --- | --- | --- |
| Pairwise clauses for a small at-most-one | 0.99 ± 0.02 | 1.00 | | | Deleted and restored, see below |
| The farthest channel after a nogood | 1.53, 3 undecided | 1.70 | 0.99 | 1.00 | Kept |
| The nearest model | 0.98 ± 0.03 | 1.03 ± 0.02 | 1.17 ± 0.07 | 1.04 | Kept |
| Core minimization | 1.04 ± 0.03 | 1.05 ± 0.03 | 1.01 | 1.00 | Kept |
| A cell's constraints in its move cost | 0.97 ± 0.08 | 1.00 ± 0.04 | 1.08 ± 0.04 | 1.02 | Kept |
| Half costs for a moved neighbour | | | 1.03 ± 0.04 | 1.02 | Kept: 1.03 retuned on 12 seeds of `tight` |
| The second and third restoration | | | 1.03 ± 0.02 | 1.01 | Kept |
| `PEER_WEIGHT_PER_COST` | 1.01 ± 0.05 | 0.98 ± 0.04 | 1.03 ± 0.02 | 1.00 | Kept, see below |
| Any weight of the peer | 0.96 ± 0.06 | 0.97 ± 0.04 | 1.02 ± 0.02 | 1.00 | Kept, see below |
| `_RETUNING_COST` | 0.94 ± 0.05 | 0.95 ± 0.02 | 1.03 ± 0.02 | 1.00 | Kept, see below |
| MiniSat before CaDiCaL | 1.00 ± 0.04 | 1.04 ± 0.02 | | | Kept: 1.02 ± 0.01 shown |
| Repair of the solver's model | 0.99 ± 0.01 | 1.00 | 1.00 | 1.00 | Kept: it applies `preferred`, which was not measured |
| Two reasons in place of a longer cover | 0.99 ± 0.03 | 1.00 | 1.00 | 1.00 | Could go. `test_spaces.py` then audits 192 nogoods of cycles instead of 278, and needs over 200 |

**Small networks misled.** Three rows seemed to gain nothing, and were about to be deleted. Frames of cold solves, two seeds:

| Without | `tight`, 8,000 | `duplex`, 6,000 | Shown |
| --- | --- | --- | --- |
| `PEER_WEIGHT_PER_COST` | 1.15, 1.09 | 1.14, 1.02 | 1.04 to 1.05 |
| Any weight of the peer | 1.16, 1.09 | 1.10, 1.02 | 1.04 |
| `_RETUNING_COST` | 1.02, 0.98 | 1.01, 1.21 | 1.00 to 1.05 |

### Counting

Seeds 1 to 4 of five `overfull` kinds with 16 to 30 cells, `private-clique` and `excess-disk`. All five mechanisms stay.

| Without | Result |
| --- | --- |
| Deferring to a neighbour's count | 0.92 of the time, but 1.37 times the requests. `overfull-distances` takes twice the CPU and shows 1.09 times as much. |
| Backtracking in the branch and bound | `excess-disk` takes 1.3 ± 0.2 times as long. The others are identical. |
| Preferring a channel without a conflict | `overfull-subset` takes 1.08 ± 0.04 times as long. |
| The minimum clique of 4 | Identical. Cold `duplex` sends 2.5 times its few requests, and `tight` 1.09 times. |
| The second round with translated blocks | Identical, also on 21 further cliques that need translation. With one more cell that nearly belongs to the clique, two of six runs took 1.6 and 6 s longer. |

### Spaces

The spaces ran from the start, beside 16 lanes and without counting. *Small* is seeds 1 to 4 of three `private` kinds of 14, `private-graph` of 20,
2-Insertions_3 and mug88_1. *Town* is five runs of `excess-sectors` seed 5 within 70 CPU seconds, of which the default decided two.

| Variant | Small: time | Small: frames | Town | Decision |
| --- | --- | --- | --- | --- |
| 20 solver calls a tick, as for a core, instead of 8 | 0.98 ± 0.03 | 0.97 ± 0.04 | 2 | Deleted and restored, see below |
| No decay of activity | 1.02 ± 0.03 | 1.00 ± 0.04 | 4 | Kept: DSJC125.1 needs 1.8 and over 1.5 times the nogoods |
| Equal activity for all nogoods | 1.00 ± 0.02 | 1.01 ± 0.03 | 1 | Kept on weak evidence: one run of 2-FullIns_4 sent 1.4 times the frames, and showed 89% against 73% |
| No eviction by age | 1.00 | 1.00 | 2 | Kept: it bounds memory over minutes, and no run was that long |
| No initial activity by degree | 1.07 ± 0.07 | 1.05 ± 0.07 | | Kept |
| No double activity for the author | 1.01 ± 0.03 | 0.98 ± 0.03 | | Left: it is one factor |
| Always 256 spaces | 1.00 | 1.00 | | No evidence: 21 of 24 runs end before the count grows |
| Always 1,024 | 0.93 ± 0.06 | 0.86 ± 0.05 | | Not taken |
| Growth from the first round | 0.89 ± 0.08 | 0.82 ± 0.08 | | Not taken |

The last two would each delete a constant or two and speed up small refutations. They need more CPU in each tick, which satisfiable towns would pay
for nothing. That was not measured, and is the next thing to try.

### Two deletions, and why they were undone

The full simulator ran 72 refutations before and after: the shared `overfull` and `rings` cases, both rings of 15, two `overfull` kinds, the `private`
kinds and `excess-disk`. All were decided, and 39 were identical. The 66 cold ones took 1.00 ± 0.01 of the time and showed 1.000 ± 0.001 as much. The worst rows are `private-tables` of 12, with
1.12 ± 0.08 times the frames on 12 seeds, and `private-sites` of 20 as a change, with 1.23 on three. `excess-sectors` and `excess-buildings` were not run to a verdict there.

Seven rows of `benchmarks.disclosure` hardly changed, so both deletions went in (08ebf3e). That check was too narrow. A run of 17 rows then gave:

| Row | Documented | With both deletions |
| --- | --- | --- |
| Decoded values, `private-graph` of 12 | 122 (19%) | 125 (19%) |
| `private-graph` of 20 | 693 (23%) | 771 (24%) |
| mug88_1 | 378 (20%) | 354 (25%) |
| 2-Insertions_3 | 219 (41%) | 208 (42%) |
| Shown, `small-operators`, up to a CPU limit | 94% | 95% |
| Shown by textbook ABT, `private-tables` | 86% | 89% |

The decoded values are single runs, so this may be noise. No further seeds were run to show that, and disclosure must not rise, so 651823c undid both.

## Duplicates, names and the review's other rules

`duplicates --min-lines 3` lists 123 pairs, of which 122 match only in shape, and every defined name is used. Reading found three real duplicates, now merged: the greedy
partition of channels, the solver's literals for excluded channels, and the union of a cell's exclusions. Two classes no longer list their fields twice.

Every name of the review's table is gone. `contact/` remains as the prefix of a stored row. Only the scheduler and a region's planner start or pause a search. No constant counts
the cells of a network: `size_limit` is for one region, and `divergence_conflict_count` for one agent.

7,000 lines would need a whole search to go. The spaces have about 1,050 lines and counting with its cliques 1,350, and each refutes rows of the matrix that nothing else does.
