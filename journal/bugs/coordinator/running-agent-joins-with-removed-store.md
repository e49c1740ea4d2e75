# An agent acknowledged saves into a deleted store

Found by a model.

**Symptom.** After its directory was deleted and `join` had run, it solved a new revision, which a restart lost.

**Cause.** In WAL mode, SQLite goes on writing to a deleted file. a0417cfd let that process reconnect.

**Fix.** Each commit checks that the locked directory still has the open file, which costs one `stat`. No key is loaded from a new directory.

**Test.** `tests/product/test_replaced_directory.py::test_deleted_store_acknowledges_no_write`
