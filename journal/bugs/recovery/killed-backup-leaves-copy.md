# A killed `backup` left a hidden copy of the store

**Found by** a model, as a lead. Each killed run left a file with the private document, and one with the same process
id made the next run fail.

**Cause.** Nothing deleted another run's temporary file.

**Fix.** SIGTERM and SIGHUP wait until the file is gone. After SIGKILL, the next backup or restore into that directory deletes the
files of ended processes.

**Test.** `tests/agent/test_backup_verification.py::test_next_backup_deletes_the_copy_of_a_killed_one`.
