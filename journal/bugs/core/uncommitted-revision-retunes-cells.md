# A refuted or reverted revision has retuned cells

Found by the review of 0.7.0's redesign (a model).

**Symptom.** A hub's save needed two towns, of which one was hard. The hub's cell in the other town moved. It stayed moved when the save was refuted or reverted (P9).

**Cause.** `EarlyMoveScheduler` moved every cell whose channel the goal's list lacked, in an epoch at the revision in force. The band plan restricts a cell by a
rule and not by its list, so the one case in which an early move is safe never had one.

**Fix.** An early move takes only a cell that is outside the band plan. [The decision](../../decisions/who-moves-first.md) has the cost.

**Test.** `tests/core/test_early_moves.py`.
