# A cut-off agent started a cell into a constraint that had bound meanwhile

Found by the `radios` tester (a model).

**Symptom.** When its window opened, the hook tuned the cell to a channel that a neighbour's cell was on.

**Cause.** The agent took its links for current from the first answer of a leader on, and the air checker judged a start by the epoch of its order.

**Fix.** A start [needs current links](../../decisions/current-facts.md). The checker counts the constraints that bound at the time of the order.

**Test.** `tests/clearance/test_current_facts.py::test_cut_off_agent_starts_no_cell_into_a_constraint_that_has_bound_meanwhile`.
