# A deadline did not stop an unknown cell that had yet to leave its channel

Found by a reading of the limits of 0.7.0 (a model).

**Symptom.** After a loss, the radio stayed on the withdrawn channel.

**Cause.** An unknown cell was taken to be on its target.

**Fix.** A deadline after the loss also counts the restored store's claims, or else `current`. That can stop a radio that has moved, if nobody has confirmed it by then.

**Test.** `tests/clearance/test_cell_state.py::test_deadline_stops_an_unknown_cell_that_may_not_have_left_its_channel`.
