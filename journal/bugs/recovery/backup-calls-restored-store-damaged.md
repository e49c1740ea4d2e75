# `backup` called a restored store damaged

Found by a model.

**Symptom.** Until the agent reached a coordinator, `backup` onto an existing file failed with "the store is damaged".

**Cause.** `check_rows` decoded the marker of the restore as MessagePack.

**Fix.** It skips that row.

**Test.** `tests/agent/test_unchecked_backup.py::test_restored_store_can_be_backed_up`
