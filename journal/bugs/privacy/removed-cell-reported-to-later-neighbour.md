# A removed cell was reported to an operator that enrolled after the removal

Found by the `privacy` tester (a model), on real processes.

**Symptom.** The new neighbour's store had the name and the channel of the removed cell.

**Cause.** The row took its neighbours from the document, which may name operators that have no link.

**Fix.** It keeps only those that had a link before the removal.

**Test.** `test_removed_cell_is_not_reported_to_an_operator_that_joins_later` in `tests/clearance/test_private_cells.py`.
