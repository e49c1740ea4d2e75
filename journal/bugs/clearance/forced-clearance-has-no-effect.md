# `clear --force` reported a clearance that it had not given

Found by the user trial of 0.7.0 (a model).

**Symptom.** "Cleared" and exit code 0 for a withdrawn target.

**Cause.** The command printed its message without reading the outcome.

**Fix.** The agent refuses what no force lifts, and the command reports a remaining wait with exit code 4.

**Test.** `tests/clearance/test_states.py::test_no_cell_is_cleared_for_a_withdrawn_target`.
