# A coordinator acknowledged commits that its restart would not read

Found by a model.

**Symptom.** After `registry.sqlite-wal` was deleted, an invitation got 200, and a crash lost it. The same held for a deleted or replaced `registry.sqlite`.

**Cause.** SQLite goes on writing to an open file that has no name. Only the agent's store checked for that.

**Fix.** Both use `FileIdentity`. The registry checks after each commit, and the coordinator then exits without acknowledging it.
It first checkpoints: that keeps every commit if only the WAL file is gone, and leaves no frames that SQLite would apply to a replaced database.

**Cost.** Three `stat` calls for each commit. A `backup` can no longer rescue a deleted registry from the running process after its next commit.

**Test.** `tests/coordinator/test_registry_identity.py`, and `scripts/reproductions/history/deleted-registry-acknowledges-commits.py`
