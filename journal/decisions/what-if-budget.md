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

## Charging what a nogood implies

The guess that one answer tests about one channel was wrong: one nogood with 30 literals gave a list of 30. These were compared by reasoning, and the last was built.

| Charge for a nogood | Why not |
| --- | --- |
| One answer for each literal | One probe cell with 200 tables gives one literal, and the audit names the 30 tables. The limit on answers also grows with the other shared cells. |
| Every channel that its constraints exclude | One wide separation would cost the whole list, although it shows only two bounds. No `unsatisfiable` answer would be left. |
| One channel for each constraint | Five separations of width 7 outline a contiguous list of 30. |
| One channel for each constraint, or all that it excludes if the cell has half of them | Chosen. A constraint that excludes a channel which the asker knows costs only the answer. |

The charge is made where the nogood is derived, because a third party may forward it. Charging the audit too would need the asker's values at each step,
which it lacks. So the derivation names the charged constraints, and the audit checks the step against those alone. With a wide constraint beside 200 narrow
ones, the audit had chosen 30 narrow ones although the search used the wide one.

A limit of a quarter of the *usable* channels was considered for rules with private cells. It misses two shared cells that are tied to one private cell, and
gives `get disclosure` nothing to count. So a tied cell has a limit of its own.

Cost: a what-if that is unsatisfiable because separate constraints take more than a quarter of a neighbour's list is now undecided, as is one with three
constraints against a list of three. The save gets the verdict.
