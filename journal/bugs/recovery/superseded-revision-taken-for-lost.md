# An agent answered 503 for a revision that it had superseded

**Found** by the simulator (loss seeds 881013, 9100006197, 9100006664 and 9100006941 at 0876090). The agent named a lost revision until its document was applied again.

**Causes.** The registry now remembers a revision through a removal and a recovery.

1. An old registry named a revision that an intact store had pruned. Only the revision in force excluded those, and the removal had reset it.
2. It named a lost revision, although the operator had saved a whole document since, under the same number.
3. A recovering registry copied the lost disk's delayed report after it had named the replacement (also loss seed 9110002496 at e77c883).

**Fix.** A pruned number below the saved one is never lost. `Update.saved_epoch` and the state's epoch date the registry's revisions, and a whole document
that was saved after that epoch replaces them. Revision numbers could not decide it, since they repeat after a double loss.
A replacement without a state also replaces what the first update after the registry's recovery names.

**Cost.** Such a document replaces the lost revision without a warning, as it would have if the registry had stayed lost. A patch and a restored store still report the loss.

**Test.** `tests/core/test_superseded_revisions.py`.
