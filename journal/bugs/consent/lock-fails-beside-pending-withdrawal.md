# During an outage, `lock` failed beside a pending withdrawal

Found by a model.

**Symptom.** The lock was saved and held, but the command and each repeat exited with 4.

**Cause.** Any warning made it read the latest epoch, to see whether the cell had moved.

**Fix.** It falls back on the last known channels. The write has already waited for any vote that moves the cell.

**Test.** `tests/product/test_failed_requests.py::test_lock_is_saved_without_a_coordinator_beside_a_pending_withdrawal`
