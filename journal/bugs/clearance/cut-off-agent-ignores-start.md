# A cut-off agent retuned a cell onto a withdrawn channel after the announced start

Found by the `radios` tester (a model).

**Symptom.** The radio left a valid channel, and the phase stayed `announced`.

**Cause.** The own clock advanced the schedule, but not the plan.

**Fix.** It advances both.

**Test.** `tests/clearance/test_current_facts.py::test_cut_off_agent_follows_an_announced_start_by_its_own_clock`.
