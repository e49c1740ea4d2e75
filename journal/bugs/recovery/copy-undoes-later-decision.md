# A neighbour's copy undid a decision from after the loss

**Found by** a model: `old-disk-copy-undoes-decline`, `apply-after-restore-undoes-withdrawal`.

**Symptom.** On an old store, a `decline` or `unshare` was acknowledged. When the neighbour returned, the agent saved the acceptance again.

**Cause.** Decisions were recorded only after a replacement that was known to follow a loss. An old disk is detected later.

**Fix.** `storage/decision_log.py` dates every decision with an epoch. Detecting a loss discards those up to the old store's epoch. No copy overrides the others.

**Cost.** One small row for each decided entry. A decision saved without a coordinator just before a snapshot counts as one from after the loss.

**Test.** `tests/core/test_decisions_after_loss.py`.
