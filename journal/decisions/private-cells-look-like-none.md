# Nothing that another party receives depends on a private cell

## Problem

The earlier tests looked for private names and channels in messages. A tester found five leaks that have neither: a version, a flag, a count of messages.

## The test

`tests/support/paired_runs.py` runs one seed twice, with and without private cells that force no shared cell to move. The steps are saves, previews, band plans,
announcements, the observation mode, restarts, restores and confirmations. Every message to a neighbour or the leader must be equal, apart from the content
of its byte strings.

It found three more leaks in its first runs: `has_current`, the delay of a cold start, and the summary in a what-if's vote. After those fixes, 120 seeds were equal.
The simulator has no `watch`, so its polls have a test of their own. The runs have no region, so its totals have one too.

## What P5 allows

| Lead | Why it stays |
| --- | --- |
| A removed cell that is confirmed on another channel is reported with it to its former neighbours. | They were shown the cell, and must not start into it until it is off. |
| A report has every unconfirmed earlier target, also for a new neighbour. | The radio may be on any of them. They are values of a shared cell, and `get disclosure` counts them. |
| A deadline changes `Sync.overdue`. | It counts only shared cells. The privacy page said that nothing is sent, and now says that of private cells. |
| A plan tests a private cell that can leave only if a shared cell moves. | The coordinator sees the shared cell's move, as for any other cause. Hiding it would leave the private cell on a withdrawn channel although it can move. |

## Not reproduced

A blocked member whose private cell a plan moves had sent more messages once. Paired runs with a blocked owner were equal on 14 seeds.
The five channels that the tester's first checker flagged were not seen again.

## Open

A plan that withdraws all channels of a private cell whose save is not in force yet refutes that save, which the coordinator sees. This was not built, because
each way to hide it gives a wrong answer: the cell would come into force on a withdrawn channel, or the save would never get its verdict.
Holding only that cell does not hide it either, because the leader sees a variant.
