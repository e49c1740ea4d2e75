# A backup after a lost registry overwrote the only records of past epochs

Found by the `copies` tester (a model).

**Symptom.** After a start on an empty registry, the routine `cooperative backup` replaced the file that alone had the records for disputes.

**Cause.** The check compared epoch numbers, which rise at every cold start.

**Fix.** If the new archive lacks the file's last record, the file is kept under a numbered name. A refusal would have stopped the daily backups.

**Test.** `test_backup_with_records_that_the_registry_has_lost_is_kept`.
