# `lock` saved nothing without a coordinator

Found by a model.

**Symptom.** It exited with 4, and the cell was retuned later.

**Cause.** It needed the latest epoch for the channels in force.

**Fix.** After 2 s it locks the last known channels, with a warning. A cell moves only by its agent's vote, and the
write already waits for the coordinator if such a vote is open.

**Cost.** None.

**Test.** In `tests/product/test_failed_requests.py`: `test_lock_is_saved_without_a_coordinator`.
