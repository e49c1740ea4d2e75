# `current` was lost for a cell whose addition was in flight

Found by the `interfaces` tester (a model).

**Symptom.** The cell was `off` without a claim, and a neighbour was cleared onto the stated channel.

**Cause.** The row was created from the revision that added the cell, and a later revision's `current` was never read.

**Fix.** The row is created from the saved document.

**Test.** `tests/clearance/test_statements.py::test_current_of_a_later_save_counts_for_an_added_cell`.
