# A symlinked store acknowledged saves into a deleted log

Found by a model.

**Symptom.** `store.sqlite` was a symbolic link, and its `-wal` file was deleted while the agent ran. A save got 200, and was gone after a crash (B3).

**Cause.** SQLite puts the log beside the link's target, and the store looked beside the link. It also skipped the checkpoint after a crash.

**Fix.** The store resolves the link.

**Test.** `test_symlinked_store_without_its_wal_file_acknowledges_no_write`
