# `restore` dropped a revision number that the replaced registry had from a report

Found by a model.

**Symptom.** A backup was taken of a recovering registry before a member reported revision 3. After a restore and the loss of that member's store, its next revision was 1.

**Cause.** `select_later_rows` dated a revision by its `state_epoch`, which a report keeps.

**Fix.** The epoch of the report counts too. No cost.

**Test.** `tests/coordinator/test_restored_revisions.py::test_restore_keeps_a_revision_that_was_reported_after_the_backup`
