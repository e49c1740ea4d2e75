# A restore renewed the what-if budgets

Found by a model.

**Symptom.** A neighbour got 16 channels instead of 8, and `get disclosure` counted 9 of 17.

**Cause.** The backup's budgets and counts were taken as current, and so were an empty store's.

**Fix.** `restore` copies them from the store that it replaces. Without that store, nothing tells a spent budget from an unused one, so all count as spent, and the counts are marked as lower bounds. Cost: for seven days after a lost disk, what-ifs that need this agent to search are `undecided`.

**Test.** `tests/product/test_disclosure_records.py::test_recovery_does_not_renew_the_budget`
