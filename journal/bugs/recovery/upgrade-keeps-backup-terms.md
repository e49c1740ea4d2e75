# An upgrade during a restore kept the backup's accepted terms

Found by a model.

**Symptom.** An agent was restored on 0.5.0, and upgraded before its `apply`. It kept the backup's distance of 2 over the returned 3, and was `solved` too close.

**Cause.** 4ce3b7fd replaced a test of the revision in force by a flag, which 0.5.0 had not set.

**Fix.** Both count.

**Test.** `tests/core/test_restore_sequences.py::test_returned_acceptance_replaces_that_of_a_backup_that_0_5_0_restored`
