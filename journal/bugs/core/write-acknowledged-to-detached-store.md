# An agent acknowledged writes that its restart would not read

Found by a model.

**Symptom.** A save got 200 after `store.sqlite-wal` was deleted, or after the directory was renamed and `restore` filled its path. A restart lacked it.

**Cause.** A commit checked only the main file, in the directory that the agent had opened.

**Fix.** It also checks the WAL file, and that no other store is at the path. That costs two more `stat` calls.

**Test.** `tests/product/test_replaced_directory.py`, `-k acknowledges_no_write`
