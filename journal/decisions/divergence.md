# Cold solves in which backtracking diverges

`very-tight` and `small-operators` had no verdict at 20,000 operators ([search-regions](search-regions.md)). v counts violated constraints.

| Kind of figure | Method |
| --- | --- |
| real | `python -m benchmarks.matrix`, 32 cores, reference WAN, seed 1, one run each |
| engine | `tests/search/network.py`, simulated seconds, seed 1 |
| model | A throwaway synchronous C++ model of single cells, seeds 1 to 3 |

## What min-conflicts lacked

The first guess was that its rule is worse than 0.1.0's breakout. In the model it reached v = 100 in 454 to 630 ticks and 2 million frames, and an
imitation of that breakout in 602 to 1,780. 0.1.0 also sent alternatives, which P5 forbids, so its 69 and 112 s are no bound for values alone.

| Cause | Evidence |
| --- | --- |
| 20 ticks are far too few | 15,000 to 20,000 cells exceed them in a converging run (model). |
| Regions do harm here | A few hundred regions cut the ticks of min-conflicts about tenfold (real). |
| Own rules bind | v = 5,063 after 600 ticks, against 136 after 400 with weighted rules (model, which has no ejection chains). On real processes this change was not isolated, and showed no gain in the first 46 s. |
| Stale views | One tick of lag takes four times the frames to v = 1,000 (model). Not fixed. |
| Too little noise for the last conflicts | See the last table. |

## Schedules

Real. None had a verdict.

| Variant | Votes of 20,000 at the timeout |
| --- | --- |
| The stall level falls after 6 s; no regions or counting | `very-tight` 19,121 and `small-operators` 18,659 at 200 s |
| Every agent stalls at 8 s; up to 200 ticks near hubs, then regions | 17,546 and 14,290 at 240 s |
| The same without regions | `small-operators` 19,235 at 125 s |
| Weighted own separations; 300 ticks near hubs or after late ticks; sparse regions of 96 cells | `small-operators` 16,255 at 108 s. `duplex` lost its verdict (170 s), and `offset-cycle` failed its test against plain ABT. |
| A hub floods `Divergence`; regions only after 180 s | `small-operators` 19,867 at 184 s. Then 6,386 regions started, and it had 19,870 at 420 s. `very-tight` 19,503. |

An agent's age cannot tell divergence from a slow solve. A hub's conflicts can: at 8 s they were 2 to 11% of its weight in `very-tight`,
and at most 0.8% in `country-sectors` and `geographic`.

## The last conflicts

Model. Ticks to a solution on three seeds of each kind, from 40 random settings, so the best row is optimistic.
The increment is that of a cell with six constraints, and grows with the square root of their number.

| Increment | Decay | Noise | Costs grow with the neighbour's weight | Solved in 4,000 ticks |
| --- | --- | --- | --- | --- |
| 1.2 | 0.02 | 0.25 | no | 1 of 6 |
| 1.2 | 0.08 | 0.25 | no | 3 |
| 1.2 | 0.02 | 1.5 | no | 5 |
| 0.8 | 0.02 | 0.25 | yes | 2 |
| **2** | **0.08** | **1.5** | **yes** | 6, in 842 to 1,821 |

With the last row, no regions and a divergence age of 0.6 s, the engine solved `very-tight` within 164 s, and `small-operators` within 308 s.
That variant has no real run.

## Changes to small-operators with 100 operators

Engine. Single withdrawals reach nearly all agents, and the hard ones take 2 to over 40 s, with up to 70 retuned cells. Min-conflicts before the
regions made all five that were compared slower, for example 18.8 s against 6.9, so it was not kept. This is open.

## On real processes

It was kept after these runs: 20,000 operators, four 8-core machines, seed 11, one verified run each. `very-tight` took 157 s, `small-operators` 290 s,
and `geographic` 73 s against 143 s without it. `medium`, `tight` and `duplex` took 13.1, 15.3 and 24.0 s, against 8.5, 15.2 and 23.8 s on other machines,
and 7.5, 10.5 and 17.2 s with seed 12.
