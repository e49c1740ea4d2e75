# Band plans reveal a private cell's channel

Found by a model.

**Symptom.** A binary search with five band plans found a locked private cell's channel among 32.

**Cause.** `outside_band_plan` covers all cells, and so does the retuning that a plan causes.

**Fix.** None: it is open. The operations manual promises that a cell on a withdrawn channel moves, or that its member shows the flag. A locked cell cannot move, so the flag must differ between two members that differ only in that cell's channel. Limiting it to shared cells would hide a transmitter outside the plan. The privacy page states the inference.

**Second reading,** by a model, who did not write this code.

- The case does break a promise: B4 and P5, because the coordinator learns a private variable's value. V4 holds only to the letter, since the flag is neither a channel nor a digest.
- No fix keeps the other promises. Take two members whose only cell is private and locked, on channel 1 and on channel 2, and a plan that withdraws 1. C7 forbids a move, so O16 and O20 require that the cooperative sees `outside_band_plan` for the first, and not for the second. That difference is the whole leak.
- Removing the flag would pass the script and the test, and hide nothing. In the simulator, the first member also shows a new revision and its refutation. Without the lock it shows a new revision and a vote, which P2 needs for any move. The second shows none of these.
- A limit on the rate of plans would only slow the search, and would delay a regulator's withdrawal.

The verdict: O16 wins, because a transmitter outside the plan is a wrong result on the air. Nothing was changed. The case stays a known issue, and its script keeps showing it. Each test of a channel is a plan that every member receives.

**Test.** `tests/core/test_band_plan_inference.py::test_band_plan_does_not_test_the_channel_of_a_private_cell`
