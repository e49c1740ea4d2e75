# A withdrawal listed no obstacle for a cell that a rule tied to a fixed one

Found by the user trial of 0.7.0 (a model).

**Symptom.** The cell was switched off at the deadline without a warning.

**Cause.** Only the cell's own lock, list and window were examined.

**Fix.** An obstacle passes along the rules to each cell that the fixed cells leave no other channel. That needs no solver, so a contradiction among several free cells is not listed.

**Test.** `tests/clearance/test_cell_state.py::test_withdrawal_lists_the_obstacle_of_a_cell_that_a_rule_ties`.
