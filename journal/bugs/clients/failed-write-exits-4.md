# A change that was not saved exited with 4

Found by a model.

**Symptom.** A full disk refused a change, and the command exited like one whose change is saved and pending.

**Cause.** Every 503 became exit code 4, also one before or instead of the save. `revert` without a coordinator did the
same.

**Fix.** A writing command exits with 4 only once the document has its change, and otherwise with 1. After a write's 503
it reads the document, because a lock can be saved and still get 503.

**Cost.** None.

**Test.** In `tests/product/test_failed_requests.py`: `test_change_that_the_store_refuses_exits_with_1`,
`test_only_a_saved_change_exits_with_4`.
