# A relaxed solution outlasted a neighbour's lock

Found by a model.

**Symptom.** A contradictory change stayed `blocked` on an offline member that it did not need.

**Cause.** A lock in a refuted revision holds without a commit, so it made no vote of the stored solution stale (717c3ed0).

**Fix.** Any save of a voter ends the solution. Each such save can cost one more relaxed search.

**Test.** `tests/core/test_relaxed_solutions.py::test_lock_behind_a_refuted_revision_ends_a_relaxed_solution`
