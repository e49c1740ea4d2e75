# `confirm` exited with 4 although nothing was recorded

Found by the `interfaces` tester (a model).

**Symptom.** With a full disk or a restored store, a script took the confirmation for saved.

**Cause.** Only the commands that write the document mapped an undecided request to exit code 1.

**Fix.** `confirm` exits with 4 only if the agent has the channels.

**Test.** `tests/product/test_confirm.py::test_restored_backup_clears_no_cell_without_a_coordinator`.
