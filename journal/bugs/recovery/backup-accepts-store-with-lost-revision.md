# `backup` accepted a store whose lost revision `status` named

**Found by** a model. For some seconds after a restore, `backup` exited with 0.

**Cause.** The agent stored the loss with its next lazy commit, and `backup` reads the disk.

**Fix.** The step that detects the loss requires a sync.

**Test.** `tests/agent/test_backup_verification.py::test_lost_revision_is_durable_at_once`.
