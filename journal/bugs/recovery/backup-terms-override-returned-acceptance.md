# A backup's acceptance overrode the returned one after a loss of the registry

Found by a model. A regression against 0.5.0.

**Symptom.** A member restored an old store and applied a file without `accepted` while its neighbour was offline. The registry was then lost. The neighbour
returned an acceptance of distance 3, but the member kept the backup's distance 2, and was `solved` 2 channels away.

**Cause.** A copy replaced an inherited entry only while the revision in force was one that the store lacked. A lost or restored registry ends that before the copy arrives.
If a restored registry named a revision that the old store had, the agent took no acceptance from the copies at all.

**Fix.** The store remembers that it has lacked a revision in force (`Header.has_lost_document`), until a later gap finds no copy outstanding. No cost.

**Test.** `tests/core/test_restore_sequences.py::test_returned_acceptance_replaces_that_of_a_backup_after_a_registry_loss`
