# `restore` kept no revision number for a store that was newer than the registry's backup

Found by a model.

**Symptom.** The registry went back to revision 1 and the store to revision 2, although the replaced registry had revision 3. The member was `solved` on revision 2, and reused number 3.

**Cause.** The agent ignored every revision of a record that its report would replace, and the leader dropped the kept number with that record.

**Fix.** Both keep a revision from an epoch after the store's last one (`StoreRecovery._check_revisions`, `ChangeTable.replace_change`). An intact store contains it. No cost.

**Test.** `tests/coordinator/test_restored_revisions.py::test_store_between_the_backup_and_the_replaced_registry_lacks_a_revision`
