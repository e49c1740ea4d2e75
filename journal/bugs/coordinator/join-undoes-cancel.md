# An unrelated join undid a cancellation

**Found by** a model. A cancelled change committed and retuned a neighbour when an operator that its owner shares a cell with joined.

**Cause.** Every finished repair of a link requested a retry of the saved revision.

**Fix.** Only a nightly run retries a cancelled revision.

**Test.** `test_cancellation_survives_the_repair_of_a_link` in `tests/core/test_change_verdicts.py`.
