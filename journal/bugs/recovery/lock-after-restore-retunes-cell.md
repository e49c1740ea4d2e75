# `lock` after a restore locked the backup's channel

Found by a model.

**Symptom.** Beside a slow coordinator, the command retuned the cell and its neighbour.

**Cause.** Its new fallback to the last known channels took those of the backup, and the write then waited for the coordinator.

**Fix.** The status has `has_unknown_channels`. The command then needs a confirmed result with channels, and otherwise saves nothing.

**Test.** `tests/product/test_failed_requests.py::test_restored_store_does_not_know_its_channels_before_a_session`
