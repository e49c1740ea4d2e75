# A forced cell could use a target that it did not claim

Found by the `hooks` tester (a model), in the first fix of the statements.

**Symptom.** A neighbour was cleared onto that target.

**Cause.** The force overrode the bar in the gate, but not in the claims.

**Fix.** A confirmation that bars the target ends the force.

**Test.** `tests/clearance/test_statements.py::test_forced_cell_may_use_no_target_that_is_not_claimed`.
