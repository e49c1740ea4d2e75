# A table that moved a cell and stated the new channel sent the hook back to the old one

Found by the `hooks` tester (a model), in the first fix of the statements.

**Symptom.** The hook got 2 to 1, and then 1 to 2.

**Cause.** Only a confirmation barred the target that an undecided save replaces.

**Fix.** A table's statement does too.

**Test.** `tests/clearance/test_statements.py::test_table_that_moves_a_cell_with_its_current_sends_no_hook_back`.
