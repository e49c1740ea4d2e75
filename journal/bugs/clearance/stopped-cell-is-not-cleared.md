# A cell that was off after a deadline was told to go off again

Found by the user trial of 0.7.0 (a model).

**Symptom.** It was not cleared for its new target until a second `confirm --off`.

**Cause.** The replaced target became a claim, although the gate had forbidden it since the confirmation.

**Fix.** The row records that the target is barred, until the plan restores it.

**Test.** `tests/clearance/test_cell_state.py::test_cell_that_is_off_after_a_deadline_is_cleared_for_its_next_target`.
