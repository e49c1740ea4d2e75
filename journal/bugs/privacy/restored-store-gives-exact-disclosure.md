# A restored agent gave its backup's disclosure counts as exact

Found by a model.

**Symptom.** Until a coordinator answered, `get disclosure` omitted "at least". `status` also said that changes are saved, although a restored agent refuses them until then.

**Cause.** Only the first update recorded the loss.

**Fix.** `restore` writes the loss row, unless it keeps the counts of the replaced store. That alone left an empty table, so a cell without any count now has a row "at least 0". The text of `connecting` no longer promises a save.

**Test.** `tests/product/test_disclosure_records.py::test_restored_counts_are_lower_bounds_before_any_update`
