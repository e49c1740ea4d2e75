# A new cell started beside an own cell whose removal was held

Found by a reading of the limits of 0.7.0 (a model).

**Symptom.** Both could be on one channel, since no save had a rule for both.

**Cause.** The saved document lacks the old cell, and the one in force the rule.

**Fix.** A new cell waits while such a cell is on its target, or within the distance of that cell's separations.

**Test.** `tests/clearance/test_cell_state.py::test_new_cell_waits_beside_a_cell_whose_removal_is_held`.
