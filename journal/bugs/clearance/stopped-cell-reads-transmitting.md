# `status` said that a stopped cell transmits, and a cell that may stay on read `no`

Found by the user trial of 0.7.0 (a model).

**Symptom.** The sentence about a withdrawn channel contradicted the table. MAY TRANSMIT was `no` for an unknown cell and for one on a withdrawn target.

**Cause.** The sentence took the target for the air, and the column had no text for those cases.

**Fix.** The sentence speaks of the target, and the column reads "only on" or "only where it is".

**Test.** `tests/clearance/test_cell_state.py::test_status_does_not_say_that_a_stopped_cell_transmits`. `tests/clearance/test_cell_state.py::test_cell_that_may_stay_on_does_not_read_no`.
