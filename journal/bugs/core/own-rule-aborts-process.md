# A `max_distinct` rule aborted the process at every start

Found by a model.

**Symptom.** 1,200 cells of 30 channels with `count` 600 passed the memory check, and the process then died under 1 GiB at each start.

**Cause.** The solver encoded every rule in one step: see [solver-encoding-hang](../search/solver-encoding-hang.md). A counter has channels times `count` clauses.

**Fix.** The lazy solver encodes a counter only if it fits. The agent had 93 MiB after 90 s of that search, which stays undecided and can be reverted.

**Test.** `tests/agent/test_limits.py::test_undecidable_revision_can_be_reverted_after_a_restart[max_distinct]`
