# A band plan with a new origin ran no command

Found by a model.

**Symptom.** Two neighbours' radios were last told the same frequency, under different plans.

**Cause.** `watch` compared only channel numbers, and read the plan only after a changed result.

**Fix.** The state has the frequencies, and the polled status has the plan. Removing the plan changes no frequency, and
runs nothing.

**Cost.** Under a plan, a state file of 0.5.0 causes one run, since it has no frequencies.

**Test.** In `tests/product/test_watch.py`: `test_new_origin_is_delivered_to_a_running_and_to_a_restarted_watch`.
