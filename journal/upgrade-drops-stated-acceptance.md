# An upgrade made a recovery delete acceptances

Found by the `core9` tester (a model).

**Symptom.** The agent saved a revision without an acceptance that its operator had stated: after a readmission with an intact store, for a member that the lost state did not name, or from an edit after the replacement (P4).

**Cause.** [The conversion of a recovery](upgrade-after-apply-keeps-backup-terms.md) took too many acceptances for those of an old store. It was a regression of that fix.

**Fix.** It takes only those that a stored document up to the replacement has, for neighbours whose ends are unknown. If no such document is left, none is replaced.

**Test.** `tests/core/test_upgraded_recovery.py::test_upgrade_keeps_an_acceptance_for_a_member_that_the_lost_state_did_not_name`

The three `upgrade-drops-*acceptance*.py` in `scripts/reproductions/history/` show it with 0.5.0 on real processes.
