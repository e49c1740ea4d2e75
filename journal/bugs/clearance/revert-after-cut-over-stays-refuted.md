# The recommended revert never ended a refuted cut-over

Found by the user trial of 0.7.0 (a model).

**Symptom.** Each `revert` saved a revision, exited with 3, and recommended `revert`.

**Cause.** The held entries were only the removed marks, which no write can restore.

**Fix.** The result recommends making room, and such a revert is refused with the reason.

**Test.** `tests/clearance/test_statements.py::test_revert_of_a_refuted_cut_over_is_refused`.
