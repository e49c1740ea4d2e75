# A repeated `lock` exited with 0 for a cell that had been moved

Found by a model.

**Symptom.** An agent was cut off after its vote to move a cell. `lock` exited with 4, and its repeat with 0.

**Cause.** A command that changes nothing sends no write, and only a write waited for the vote's outcome.

**Fix.** The status has `has_unconfirmed_lock`. A command that changes nothing waits as a write does, and `lock` then follows a cell that has moved.

**Test.** `tests/product/test_write_races.py::test_repeated_lock_waits_for_a_vote_that_moves_the_cell`
