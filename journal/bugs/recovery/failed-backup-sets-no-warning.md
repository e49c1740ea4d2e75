# A backup that failed on a damaged file set no warning

Found by the `copies` tester (a model).

**Symptom.** Every daily backup failed on a damaged earlier file, and the status and the metric showed nothing.

**Cause.** Only two classes of error were recorded.

**Fix.** Every failure is recorded.

**Test.** `test_backup_that_fails_on_a_damaged_file_sets_a_warning`.
