# A restore of the registry dropped later settings and records

Found by a reading of the documents of 0.7.0 (a model).

**Symptom.** The nightly time, addresses, relays and records of epochs went back to the backup's.

**Cause.** The settings had one copy, and `restore` kept only members and the rotation from the replaced registry.

**Fix.** The settings have a version, and return like the band plan: from the replaced registry, the replicas and the members' signed copies. `restore` merges both archives. Open invitations are still dropped, because [no copy can show that a token is unused](../../decisions/ordered-copies.md#what-no-copy-can-return).

**Test.** `tests/coordinator/test_registry_copies.py::test_settings_outlast_a_restore` and `test_restore_keeps_the_records_of_the_replaced_registry`.
