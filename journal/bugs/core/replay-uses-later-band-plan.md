# A catch-up converted old channels with a later band plan

Found by a model.

**Symptom.** After a change of the unit, a replay gave the radios 225 MHz as `solved`, in a band of 450 to 451 MHz.

**Cause.** Every replay was paired with the present plan. The agent's history does not record an epoch's plan.

**Fix.** The state file has the plan of the last run. If the unit or the origin differs, a failed run is repeated under
its own plan, and the latest result follows at once. No other replay moves a cell outside the present plan.

**Cost.** Those replays are skipped.

**Test.** In `tests/product/test_watch.py`: `test_replay_never_gets_the_frequencies_of_a_later_plan`,
`test_replay_moves_no_cell_outside_the_plan`.

**Second fix.** The state file cannot show a change and its reversal, so [the agent records the epoch](replay-from-before-first-plan.md):
`test_replay_is_not_converted_with_a_unit_that_changed_back`.
