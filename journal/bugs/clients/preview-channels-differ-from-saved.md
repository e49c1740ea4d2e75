# The save assigned other channels than its preview

Found by a model.

**Symptom.** The preview had 7 and 9, and the save 2 and 4.

**Cause.** The local answer and the search use different solvers, and only an answer that asked the neighbours seeded the save.

**Fix.** As in [dry-run-names-wrong-cell](dry-run-names-wrong-cell.md).

**Test.** `tests/product/test_previews.py::test_save_takes_the_channels_of_its_preview_after_another_preview`
