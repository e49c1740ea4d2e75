# `POST /revert` got 503 without end on a store that lost revisions

Found by a model, whose load hung, and traced by a model.

**Symptom.** A client that repeats a write after a 503 never ended, and so never sent the replacement that the agent needed. The documented status is 409, as in 0.5.0.

**Cause.** Since 23c3100, a read of the document in force raises `UndecidedError` on such a store, and a revert begins with that read.

**Fix.** The revert turns that error into a conflict while the store lacks revisions.

**The load.** Its history lacks the request that hung, so this cause is inferred. Its five "A4 revert" reports were false: an aborted run read no epochs at its end,
and recorded reads show that each revert saved the document in force. An aborted run now reads them, and names the writes that it was repeating.

**Test.** `tests/product/test_revert.py::test_revert_on_a_store_that_lost_revisions_is_a_conflict`, and `scripts/reproductions/history/revert-unavailable-after-lost-disk.py`.
