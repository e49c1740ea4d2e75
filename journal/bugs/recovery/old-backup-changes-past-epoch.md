# A backup answered later epochs with its own channels

**Found** by a model, in an upgrade from 0.2.0. Epoch 3 had x=2, and x=1 after a `restore`.

**Cause.** A registry of format 1 kept only each member's last vote, and its converted log looked complete. The store noticed its gap only at that vote.

**Fix.** A store that lacks a vote of its log has no result from its last applied epoch on. That also covers registries that were converted earlier.
Marking the converted log as truncated was rejected on reading: each intact store with an unapplied vote would have recovered.

**Cost.** A restored store also answers 404 for the epochs between its backup and the first vote that it lacks.

**Not repaired.** A store that 0.5.0 has already extended no longer has the backup's epoch.

**Test.** `tests/core/test_missed_epochs.py::test_backup_has_no_result_for_the_epochs_whose_votes_a_converted_log_lacks`.
