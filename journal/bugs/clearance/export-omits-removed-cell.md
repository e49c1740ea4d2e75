# The export omitted a removed cell that had to go off

Found by the `radios` tester (a model).

**Symptom.** It cleared another cell for that cell's channel.

**Cause.** Its rows came from the assignment.

**Fix.** They come from the cells' states.

**Test.** `tests/clearance/test_cell_state.py::test_export_lists_a_removed_cell_until_it_is_off`.
