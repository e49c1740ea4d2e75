# An agent does not start on a full disk

Found by the `tools` tester (a model). Open.

**Symptom.** After a clean stop, the start exits with 1 until the disk has room. The installed service repeats it. Nothing is lost.

**Cause.** SQLite has no room for the index of the log, which a clean stop deletes.

**Fix.** None yet. The exclusive mode needs no index, but would lock out `backup` and the mirror's verification until the next restart.

**Test.** `tests/agent/test_start_on_full_disk.py`, which is expected to fail.
