# An easy change waits behind 48 undecidable searches (open)

Found by a developer (a model), by reading.

**Symptom.** With `max_search_count` at 6 and six undecidable changes at a hub, two of three easy changes to its other cells did not commit in 30 simulated seconds. With 7, all did. This breaks P8.

**Cause.** A search keeps its engine until its attempt ends. Only the [lowest attempt numbers](search-pool-deadlock.md) get one beyond the limit.

**Fix.** None was attempted.

**Test.** Expected failure: `tests/core/test_search_contention.py::test_easy_changes_commit_beside_six_undecidable_ones[6]`
