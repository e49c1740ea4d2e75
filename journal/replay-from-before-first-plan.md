# A catch-up converts an epoch with a later band plan (open)

Found by the `clients5` tester (a model).

**Symptom.** The command got 2400 Hz for an epoch in which the cell was on 1400 Hz.

**Cause.** The state file predates the first plan, so it shows no change of the origin.

**Fix.** None yet. The test is an expected failure.

**Test.** `tests/product/test_watch.py::test_replay_from_before_the_first_plan_is_not_converted_with_a_later_one`
