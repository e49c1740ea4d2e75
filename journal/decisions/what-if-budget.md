# What a what-if may disclose

## Problem

`accept --dry-run` ran a search with a consent that was never given, and showed the neighbour whole lists. The limit of 30 what-ifs in ten minutes
was in the asker's memory, and one what-if with offsets already read two lists.

## The asker

The agent compares the what-if's declarations with the saved ones. Any added cell, constraint, acceptance or refusal keeps the what-if local until the
user confirms. The flag is not `--force`, so that a script which forces its saves does not start to disclose.

## The receiver

These were compared by reasoning. Only the last was built.

| Budget | Why not |
| --- | --- |
| What-ifs for each asker | One is enough to read a list. |
| Channels shown | Two constraints on one cell test a channel without moving it: the nogood names one cell of the asker or two. |
| One budget for all askers | One asker would use up a hub's for everybody. |
| Channels shown and answers, for each asker | Chosen. |

Only what goes to the asker is charged, so a search among third parties is not cut short. The first refusal lasts for the whole window, because a refusal of
one particular channel would itself say that the list has it.

In the regression test, an asker with standing consent probes each of the 19 free channels of a list of 20, and both agents restart meanwhile. Before, all 19
were confirmed. Now at most 5 are. In `tests/simulator/test_seeds.py`, the budget made two probing what-ifs undecided (seeds 67 and 74), so the checker now
accepts that answer if the stored budget is really exceeded.

## Costs and limits

- A what-if that needs a long exchange with one neighbour is undecided, and so are the asker's next ones that need that neighbour, for up to seven days.
- A patient asker gains a quarter of a list each week, and several askers that cooperate gain it each. A list of two channels is shown by one move.
- The charge is synced in the step that sends, but the frames do not wait for it. A power loss in that moment loses one step's charge.
- The fraction, the minimum of 8 answers and the window are judgements. No workload was used to fit them.
