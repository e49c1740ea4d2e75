# Band plans reveal a private cell's channel

Found by the `privacy` tester (a model).

**Symptom.** A binary search with five band plans found a locked private cell's channel among 32.

**Cause.** `outside_band_plan` covers all cells, and so does the retuning that a plan causes.

**Fix.** None: it is open. The operations manual promises that a cell on a withdrawn channel moves, or that its member shows the flag. A locked cell cannot move, so the flag must differ between two members that differ only in that cell's channel. Limiting it to shared cells would hide a transmitter outside the plan. The privacy page states the inference.

**Test.** `tests/core/test_band_plan_inference.py::test_band_plan_does_not_test_the_channel_of_a_private_cell`
