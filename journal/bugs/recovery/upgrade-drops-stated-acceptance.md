# An upgrade made a recovery delete acceptances

Found by a model.

**Symptom.** The agent saved a revision without an acceptance that its operator had stated: after a readmission with an intact store, for a member that the lost state did not name, or from an edit after the replacement (P4).

**Cause.** [The conversion of a recovery](upgrade-after-apply-keeps-backup-terms.md) took too many acceptances for those of an old store. It was a regression of that fix.

**Failed attempt.** It took only those that a stored document up to the replacement has, for neighbours whose ends are unknown. The same model showed two gaps.
After any edit, that document is a snapshot which can predate the backup, so the backup's terms stayed. And a lost registry gives an intact store unknown ends too.

**Fix.** A copy drops such an acceptance only if the document in force is known to be lost. For any other that may be an old store's, it replaces the terms, and only if it has that name.

**Cost.** In that uncertain case, an acceptance that a lost revision withdrew stays, as does the older of two acceptances under one name if an edit on 0.5.0 had replaced it.
The changelog therefore asks to finish a recovery before the upgrade.

**Test.** `tests/core/test_upgraded_recovery.py::test_upgrade_keeps_an_acceptance_for_a_member_that_the_lost_state_did_not_name`

The two tests after it cover the gaps. `upgrade-drops-*acceptance*.py`, `upgrade-after-edit-*.py` and `upgrade-after-registry-*.py` in `scripts/reproductions/history/` show it with 0.5.0 on real processes.
