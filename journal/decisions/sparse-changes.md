# Hard changes to small, sparse networks

Five of 100 chaos runs failed P6: changes to `small-operators` with 12 to 200 operators were undecided 120 s after the last repair.
Each run has about 40 hard changes and two what-ifs a second, on three agent processes.

| Kind of figure | Method |
| --- | --- |
| engine | `tests/search/network.py`: simulated seconds at 50 ms a hop. *Cost* is the process's CPU seconds plus 0.1 ms for each frame. |
| real | `chanmesh chaos run` or `python -m benchmarks.matrix`, on four cores of a loaded machine, one run each |

## The instances

Seeds 1 to 3 with 12, 50, 100 and 200 operators got 300 mixed changes each, and a central solver kept a plan up to date. Of 46 changes that it repaired with at
least 8 retunings, 17 cost over 3 s. They are random problems near the threshold, with five channels and five constraints to a cell. A solution with 5 to 60
retuned cells usually exists, but finding it involves half of the network. A search of one takes 5 to 20 simulated seconds. **They are slow in CPU, not in round trips.**

| Variant (engine, those 17) | Over the cost limit | Geometric mean: seconds, cost | Retuned cells |
| --- | --- | --- | --- |
| 0.4.0 | 5 over 20 | 10.8, 7.1 | 881 |
| **Backtracking alone** | 1 over 20 | 14.5, 4.1 | 1,368 |
| No sparse size limit, and no more evidence in a larger region | 8 over 20 | 10.4, 9.0 | 923 |
| That, a suspension from 96 constraints, and half the stall level (A) | 4 over 15 | | |
| A with 64 lanes | 3 over 20 | 12.2, 7.5 | 581 |
| A with a tenth of the evidence for an invitation | 4 over 20 | 11.9, 9.4 | 532 |
| A without any evidence | 2 over 25 | | |

A run that reached the limit counts with its figures then, so those means are lower bounds. The chosen rules were run on ten of the 17, and solved each within 23 s and a cost of 20.

- In 0.4.0, a sparse region stopped at 96 cells, where its frozen boundary left it no solution. Backtracking, the lanes and the spaces then all ran at once.
- A larger region needed quadratically more evidence to invite a cell. One of 12 operators gained a cell every few seconds, and took 26 s.
- The first guess was that faster growth would do. It only brings the expensive phase forward: each tick of 1,024 lanes sends a frame on nearly every link.
- Min-conflicts alone costs as much as backtracking on the cold solves, and takes four times as long.

## Sharing the CPU

Real. Seed 900000083 has 200 operators and no delay, and 900000048 the reference WAN. The times are from the last repair, to within 5 s.

| Rule | 083 | 048 |
| --- | --- | --- |
| A | Fails. Regions took 246 CPU s, and backtracking 17. | |
| Always 15 times the stall level | 70 s | |
| On a busy CPU, sparse cells wait for 15 times the level | 63 s | Fails: under a delay, that level takes over 100 s |
| They wait for 15 s | | 115 s |
| The same, with the lanes' weights fixed and faster retransmissions | | 70 s |
| **The same, and an agent whose region started on a spare CPU never waits**; with a fairer run queue | 40 s | |

Only the first three rows isolate this rule. A higher stall level for everybody would delay every refutation, and towns need the lanes at once, hence the
conditions on the load and on the cell's constraints. Nine in ten cells here have at most 10 to 13, and the median in a crowded town is 17 to 22.

The load comes from the driver. The lateness of the search's own timers was rejected: a tenth of them are on time under full load, one agent's error starts a region,
and most agents have no timer before it arrives. For the same reason a sparse cell declines invitations, because a hub in its own process is not busy.

The price: a change that backtracking solves retunes two to three times as many cells, and one that needs the lanes starts them up to 15 s later.
`additions-sectors` at 2,000 operators was unchanged: 12.0 s against 11.5.

## Small refutations

| Variant | Result |
| --- | --- |
| A suspension from 96 constraints | `private-graph` took 56 s instead of 17 (engine), because a dense region pauses its spaces. |
| A suspension from 300 constraints, and no rule on the degree | Two tests of small dense regions failed. So both rules apply. |
| Half the stall level | No gain on towns or refutations, and ten times the CPU on `chain-tables`. Not kept. |
| Periods for the spaces also in a sparse region with ticks over 0.2 s (0.4.0) | The spaces lengthen the ticks themselves, and then paused for 30 s. `private-graph`: 45.6 and 22.1 s (real). |
| **Periods only in a dense region** | 34.4 and 29.9 s. With the last rule above, `private-sites` took 42.0, 26.4 and 23.8 s among 400 operators, against 166.5, 25.0 and 17.3 s in earlier runs. |

With seed 41 it took 59.4 s, and ordinary additions on the same three processes had a p99 of 2.25 s, which misses 1.5 s. Spaces that never pause are the likely cause.

`private-sites` is held out. Two of its engine runs were read to find the cause, and no value was fitted to it.

## Lossy links

With 15% loss, some simulator seeds of 14 operators missed the 600 s limit, and settled sooner without regions: waves took 10 to 60 s. The cause was the
stream, which waited 2 s and more for each lost frame. Once a receiver reports a gap, seven such seeds settle in 19 to 252 s. A rule by which sparse cells
left a late region, and backed off, gave 19 to 253 s on top of that, with two seeds faster and three slower. It was deleted.

## Chains that pass a larger operator

A chain that met an operator of a higher level started its generation again there, with all its hops, and cells behind the front returned to their
channels, which reversed it. Now it keeps its remaining hops, and a cell that a long chain forces is not restored.

| `chain-shift` | Before | After |
| --- | --- | --- |
| Engine, 20,000 operators, seeds 4, 5, 11 and 12, two runs each | 13 to 36 s; the long side in 4 | 9 to 21 s; the long side in 1 |
| Real, 2,000 operators, seed 12 | 25.2 s | 22.8 s; the long side |

The 67 s of seed 12 at 20,000 operators was not reproduced, and that size has no real run since. `chain-halves` is unchanged, and `chain-tables` fell from 37 to 23 s (engine).

## Constants

Counted: each field of the classes in `search/options.py`, and each module-level name in `search/`, whose value contains a number. Not counted: flags, sizes of
formats and identifiers, and guards against overflow. Literals inside functions are not counted either, and the planner has about 20.
0.3.0 has 104 in `options.py` by this method, where the review counted 106. 0.4.0 has 93, and this release 91, or 90 without the later counting. **The target of 53 is missed.**

| Constant | Now |
| --- | --- |
| `sparse_size_limit` | Deleted |
| `_MIN_WEIGHT`, `_ARCS_PER_LEVEL` | `SPARSE_ARC_COUNT`, which the new rule uses too |
| `GUESS_DELAY_S` | One tick: both are a little over a one-way delay |
| `MAX_INTERVAL_S` | The wave's timeout |
| `_MAX_SPACE_TICK_S` | Twice `max_tick_s`, which only timeouts exceed |
| `counting_backoff_factor`, `HOP_LIMIT_FACTOR` | `RETRY_FACTOR` |

Other work added constants meanwhile. More could share a value, such as the three timeouts of 0.5 s or the three periods of 10 s, but they have different
meanings, and that would only lower the count. Deleting the mechanisms of cold solves needs runs at full size, which were not made.

## Confirmation

Real, with the final rules, and `--processes 3 --duration 45 --kind small-operators`. Of the five seeds, 027, 041, 069 and 083 passed with them, and 048 before the last rule.

| New seed | Options | Result |
| --- | --- | --- |
| 930000001 | 200 operators, `--loss-interval 25`, reference WAN | Passes |
| 930000002 | 200 operators, `--coordinators 3` | Passes |
| 930000003 | 100 operators, `--coordinators 3 --loss-interval 25`, reference WAN | **Fails P6** |

In the last run, five to eight separate attempts over the same operators shared the CPU for two minutes. Each needed about 10 CPU s of search, and took 30 to 45 s.
At the timeout four were 27 to 44 s old, and their joint attempt 6 s. Why they were not merged sooner was not traced. **This is open.**

## Disclosure

`python -m benchmarks.disclosure` failed on two refutations, with 79 records that lacked a channel. A refuted first solve is now followed by joins, which were
still open, and an open attempt records its last values only when it ends. With those joins cancelled first, no record lacks a channel in either.

`overfull-subset` rose from 53% to 75%, and `overfull-distances` from 36% to 55%. Part of that is the later start of counting in a cold solve: with
`global_counting_level=0.5` they show 61% and 45%. The later start was [reverted](cold-solve-time.md#reverted).
