# A person was told to go off for a swap after the other cell's window had closed

Found by the `gate` tester (a model).

**Symptom.** The radio was off until the next night.

**Cause.** An agreed wave had no age.

**Fix.** The cell goes on with waves until it is off, and a refusal or a missing answer recalls the stop.

**Test.** `tests/clearance/test_cycles.py::test_stop_of_a_person_is_recalled_once_the_other_cell_cannot_move`.
