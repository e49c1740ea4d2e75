# Breakout after a divergence

This continues [divergence](divergence.md). **`very-tight` needs about half the time and a third of the frames in the model, and misses its target of 40 s by far.**
On real processes the final rule [missed 600 s](crowded-nights.md) in its one run, as 0.7.0 did. v counts violated constraints, and networks have 20,000 operators unless marked.

| Kind of figure | Method |
| --- | --- |
| model | A throwaway synchronous C++ model of single cells. A round costs one tick, or its frames and choices at 60,000 a second if that is more. Its times start at the divergence, which real processes reach after 15 to 20 s. |
| engine | `tests/support/search_network.py`, simulated seconds, with a divergence age of 0.5 s. It checks each agent's consistency, and not `chanmesh verify`. |
| real | `chanmesh run` and `chanmesh verify` on 32 idle cores, under the reference WAN |

## What made it slow

0.2.0 took 18 to 42 s because of [inference](search-inference.md), which left under 10 conflicts after 7 simulated seconds. Its messages were quantiles of a
cell's list. P5 forbids those and the alternatives of its breakout, so both were removed. This is from the journal, and no bisection was run. Neither can return.

The min-conflicts that replaced them had two faults, which the model reproduces:

- Small cells moved as readily as large ones, so it needed 2.6 million frames to reach v = 500.
- It then hovered at v = 10 to 40 for a minute or more, because each move of a large cell starts new conflicts.

The checkpoint opens once the votes stall, in that second part. The search continues behind it with the same rule, and its conflicts wander over one area
that spans all hubs. That the completions therefore fail until the search ends was read in the code, and not traced.

## The rule

CMA-ES chose the values, on seeds 1 to 6 of `very-tight` and 1 and 2 of `small-operators`. Each part by itself, removed from the first tuned set, which had
one stage. The model's thousands of frames and v after 60 s, on three seeds of `very-tight`:

| Without | Frames | v | Kept |
| --- | --- | --- | --- |
| Nothing | 1,132 to 1,203 | 24, 24, 29 | |
| A cost of 0.09 conflicts for each neighbour that a move reaches | 1,575 to 1,661 | 66, 109, 55 | Yes |
| Heavier constraints with larger operators | 1,304 to 1,617 | 93, 103, 48 | Yes |
| The wait of a cell with a high degree | 1,355 to 1,431 | 56, 54, 48 | Yes |
| The penalty on a channel | 1,161 to 1,319 | 115, 179, 142 | Yes |
| A discount on an own separation whose other cell can move | 1,207 to 1,476 | 68, 82, 103 | Yes |
| A bias to the least constraining channel | 1,127 to 1,153 | 44, 58, 28 | No: too little for its code |

A weight's increment also became about proportional to the cell's degree, and tiny for a small cell, which was not measured by itself. That early stage alone left 1 to 8
conflicts after 300 s on five of six seeds. The last conflicts are among cells with 5 to 30 relations: with all 1,514 cells of 18 or more fixed on their
planted channels, a run still took 83 to over 100 s. So a cell that has made many choices changes to a late stage, with larger increments for small cells.
The tick is 0.075 s instead of 0.1 s. Its gain by itself was not measured.

## What failed

| Option | Result |
| --- | --- |
| Backtracking from v = 191 | v = 1,200 to 1,750 in the next 4 s, with 590,000 frames (engine). |
| Backtracking and regions as in a change, from the model's state | From v = 54 it reached 2 in 5 s, which looked like the answer. From v = 83 on another seed, it reached 1,494 in 3 s (engine). |
| Regions alone, from v = 83 | 46 conflicts after 10 s, in regions of up to 171 cells, at 7 CPU seconds a second (engine). |
| Remembering a neighbour's previous value, or a cell's mean costs | CMA-ES turned both off. |
| Exact knowledge of a smaller neighbour's free channels, which P5 forbids anyway | No clear gain in the tail. |
| Weights for each pair of channels, or slower decays | No gain, and `small-operators` often rose to thousands of conflicts. |
| Random channels at the divergence | Up to 55% more frames than from backtracking's values. |
| Returning to the early stage periodically | Means of 105 to 142 s against 86 s, and mid-sized `small-operators` stayed unsolved. |
| Changing the stage by time | No better than by a cell's choices, and it depends on the machines' speed. |

## Results

Model, seconds to a solution. Both columns have the shorter tick, and the networks are those of the tuning.

| Network | Min-conflicts | Breakout |
| --- | --- | --- |
| `very-tight`, six networks | 118 to 258, median 173; 2.7 to 3.7 million frames (6 runs) | 52 to 144, median 90; 0.9 to 1.4 million (18 runs) |
| `small-operators`, two networks | 129, 245; 5.0 and 5.8 million | 61 to 184, median 95; 1.1 to 1.2 million (6 runs) |
| `very-tight` of 3,000; of 6,000 | 100; 137 | 80; 57 |
| `medium` of 100,000, seed 2 | v = 4,784 after 300 | 206 |
| `small-operators` of 3,000 | v = 267 after 300 | **v = 272 to 442 after 300** (4 runs). The early stage alone solved it in 255 s, in one run. |

On seeds 101 to 106 of `very-tight`, which were not tuned on, the model solved every run. Min-conflicts took 102 to 238 s with a median of 151 (18 runs).
Breakout took 56 to 281 s with a median of 80 (48 runs), and four runs were over 150 s. Its worst run is thus no better.

In the engine, seed 1 of `very-tight` took 302 s and 3.2 million frames with min-conflicts, and 104 s and 1.7 million with breakout, in one run each.
An engine run of `small-operators` reached its CPU limit after 6 simulated seconds, so that kind has only the model's figures.

Engine, 600 operators, forced to diverge at the start:

| | Min-conflicts | Breakout |
| --- | --- | --- |
| `very-tight`, seeds 1 to 3: seconds | 24, 12, 20 | 8, 9, 7 |
| Thousands of frames | 44, 42, 46 | 30, 28, 29 |
| Channels of a shared cell that a neighbour was shown | 3.1, 3.1, 3.2 | 2.5, 2.5, 2.5 |
| `tight`, seed 1: seconds; thousands of frames | 13; 28 | 18; 23 |

A solve that does not diverge runs the same code as before.

### Real processes

These runs had an earlier set of values, whose median on those seeds was 123 s in the model. Seeds 101 to 103 ran alternately without and with the delay of the checkpoint.
Each run had 205 s, of which start-up, shutdown and verification take about 75 s. **Five of the six reached that limit, and their traces were lost.** So they
had no verdict after roughly 130 s of search, and nothing more is known.

| Seed | Checkpoint as before | Checkpoint after 180 s |
| --- | --- | --- |
| 101 | No result | No result |
| 102 | No result, with 4,290 CPU seconds | **113 s**, verified, with 2,350 CPU seconds and 3.1 million messages |
| 103 | No result | No result |

In that run the cores were 95% busy until 40 s, under half busy from 55 s, and under 12% from 76 s, when 158 operators had a conflict.

The delay of the checkpoint rests on that one pair. It has a cost: the 99% that 0.7.0 decided after 103 to 108 s now wait for the solution, or for 180 s.

## What stands in the way

- One local search needs 500 to 1,700 dependent rounds, and each takes a one-way delay. The idle CPU could only help through parallel searches, and the regions grow too slowly here.
- Backtracking and the flood take about 900,000 frames before breakout starts, of which the first exchange needs about a third (engine). An earlier criterion was not tried.
- Mid-sized `small-operators` is unsolved by both rules.
