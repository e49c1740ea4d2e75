# An old table made a hook start a cell that was added again and needed consent

Found by the `hooks` tester (a model), in the first fix of the statements.

**Symptom.** The cell started into a conflict.

**Cause.** The table's `current` counted as a statement, so the cell was no longer new.

**Fix.** A removed or renamed cell's name is remembered until the cell is confirmed on the air, and a file states nothing about it outside the observation mode.

**Test.** `tests/clearance/test_statements.py::test_old_table_does_not_put_a_cell_that_was_added_again_on_the_air`.
