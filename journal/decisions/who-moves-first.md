# Who moves first, outside an ordinary change

## Problem

P9 says that the declarer moves before the acceptor, and that a change retunes few cells. Only the search of an ordinary change had those rules. Four other
paths chose a cell by something else: a hub's [early moves](../bugs/core/uncommitted-revision-retunes-cells.md), the [cold search](../bugs/core/first-night-moves-acceptor.md)
of a batch, a [checkpoint](../bugs/core/checkpoint-retunes-on-air-cells-for-new-ones.md) without a search, and the [variant](../bugs/core/cut-over-moves-acceptor.md) of a refuted cut-over.

## Options

Only the chosen options were built.

| Path | Option | Why not, or why |
| --- | --- | --- |
| Early moves | Undo them after a refutation or a revert | The radios would be retuned twice, and the old channel may be taken. |
| | **Only for the band plan** | Such a cell has to move whatever becomes of the revision. |
| Cold search | Give acceptances a weight | A priority is one number for all of an agent's constraints, and it declares some and accepts others. |
| | The declarer yields whenever it sees the conflict | The acceptor has often moved before its first frame. The declarer also cannot tell a new cell from one on the air. |
| | **The lower acceptor asks, and waits for the reply** | One round trip, and only for a conflict between a `current` channel and the declarer's first one. The declarer answers once it has all views, or a hub would move onto a neighbour that it has not heard of. |
| Checkpoint | Search first if any member has a new cell | One new cell would cost the whole first night a search and a second vote. |
| | A member with new cells sends no channels until it has the other ends | Two such neighbours would wait for each other until a timeout. |
| | **It sends provisional channels** | Without a conflict, nobody waits. Two provisional neighbours can still choose conflicting channels at once, and then defer their link. |
| Cut-over | **The acceptor waits for an online declarer that is still observed** | A completion does not wait for a declarer that is in the same search. |

A wrong guess: that early moves already served the band plan, and only needed one more condition. They compared a channel with the goal's list, and the plan
restricts by rules. A withdrawal by the band plan therefore gains its town-by-town moves with this change.

## Costs

Measured with `chanmesh simulate` under the reference WAN, in simulated seconds. Nothing was run at full size, where a hub has ten times the towns.

| Case | Before | After |
| --- | --- | --- |
| `withdrawal-sectors`, 250 operators, `--regions 1`, steps of 10 ms, one seed: median, 99%, slowest | 0.14, 24.1, 36.4 | 0.14, 31.1, 35.8 |
| The same: until the end, retuned cells, early moves | 51.6, 615, 16 | 58.3, 597, 0 |
| First night, `medium`, 300 operators without `current`, one seed | 2.21 | 2.21 |
| The same with `current`, except at up to 12 cells, three seeds | 1.42, 1.44, 1.47 | The same |
| First night, 90 operators, 2% of the `current` channels drawn at random, three seeds | 1.39, 5.40, 5.30 | 1.44, 5.37, 5.60 |
| The same: retuned cells | 9 | 11 |

The last two rows are the only case with a `YieldRequest`. The declarers move first even where one move of their acceptor would do, which probably explains the two cells.

- A hub that shortens its own lists keeps all its channels until its hardest town is solved. In the scripted towns of `test_early_moves.py`, its cell in a town
  of 10 s used to move within 20 s, and now stays while another town is undecidable.
- In a cut-over, an acceptor whose declarer cannot move alone waits for up to 5 s + 1.5 s × log2(1 + members of the search). Its other saves wait too. While a
  conflict remains held, that wait recurs once after each restart of the agent.
- The protocol has two more search items, `YieldRequest` and `YieldReply`. A request shows the declarer that a shared cell in conflict is on its `current` channel.

## What remains

- A declarer whose reply takes over 2 s leaves the decision to the priorities.
- A checkpoint that follows a search still takes a new cell's channel from that search's candidate.
- A refuted cut-over can move a cell twice, a neighbour's closed window does not count, and towns commit one by one. None of the three was attempted here.
