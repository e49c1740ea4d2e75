# A cold solve stalled in an audit whose participant was revoked

Found by a model.

**Symptom.** The solve had no conflict for 87 s, and then started again. The script depends on timing, and passed once just before the fix. The test below fails without it.

**Cause.** An agent in an audit stopped searching for good, and ignored detached members.

**Fix.** A cold solve [has no audit](edit-restarts-cold-solve.md). The pause that replaces it waits for no peer.

**Test.** `tests/core/test_cold_solve_edits.py::test_cold_solve_commits_if_the_author_of_an_invalid_nogood_crashes`
