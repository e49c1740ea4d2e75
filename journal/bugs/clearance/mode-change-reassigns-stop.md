# A change of the mode told the other operator of a swap to go off too

Found by the user trial of 0.7.0 (a model).

**Symptom.** Both radios could be off.

**Cause.** The wait paused, and both cells then drew new tokens. A restart did the same.

**Fix.** A token is a keyed hash of the cell, its target and the start of its wait.

**Test.** `tests/clearance/test_cycles.py::test_same_cell_stays_told_to_go_off`.
