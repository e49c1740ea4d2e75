# A restore over an old disk gave exact counts and a new budget

Found by a model.

**Symptom.** `get disclosure` said `1 of 30` instead of at least 9, and a neighbour's what-ifs got 16 channels with a limit of 8.

**Cause.** `restore` took any store that was not older than the backup for the latest one.

**Fix.** It records that store's epoch and revision. The counts are exact only if an intact registry has no later revision, and has truncated no later epoch. Cost: beside a lost registry, a restore spends the budgets for seven days.

**Test.** `tests/product/test_disclosure_records.py::test_restore_over_an_old_disk_gives_a_lower_bound`
