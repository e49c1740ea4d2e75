# A cell that was added again before its stop was started in the observation mode

Found by the `radios` tester (a model).

**Symptom.** The hook moved the radio to a new channel before the cut-over.

**Cause.** The cell kept its old row, so it did not count as new.

**Fix.** It counts as new, as it does if the stop is confirmed first.

**Test.** `tests/clearance/test_statements.py::test_cell_that_is_added_again_before_its_stop_stays_off_in_the_mode`.
