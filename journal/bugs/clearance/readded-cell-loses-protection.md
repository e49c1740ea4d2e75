# Adding a removed cell's name again cleared a neighbour for the channel that its radio was on

Found by the `record` tester (a model).

**Symptom.** The neighbour read `may_transmit` at once.

**Cause.** The row lost its former neighbours, so the next report omitted the cell.

**Fix.** They are told the claims from the removal until the radio is confirmed elsewhere, and nothing about the new cell.

**Test.** `tests/clearance/test_cell_state.py::test_removed_cell_stays_protected_if_its_name_is_added_again`.
