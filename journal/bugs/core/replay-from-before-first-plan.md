# A catch-up converts an epoch with a later band plan

Found by a model.

**Symptom.** The command got 2400 Hz for an epoch in which the cell was on 1400 Hz.

**Cause.** The state file predates the first plan, so it shows no change of the origin.

**Fix.** The agent stores, in the transaction of the results, the epochs of its first plan and of the last change of the unit or origin (`replay_bounds` in its status).
`watch` skips a replay from before that change, and gives one from before the first plan no frequencies.

**Cost.** Those replays are skipped. Under a band plan, so are the results that a release before 0.6.0 stored.

**Test.** `tests/product/test_watch.py::test_replay_from_before_the_first_plan_is_not_converted_with_a_later_one`
