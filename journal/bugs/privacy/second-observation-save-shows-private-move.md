# A second save showed that a plan had moved a private cell

Found by the `privacy` tester (a model), by reading.

**Symptom.** If the observation mode began before a plan check was applied, the agent saved twice exactly if that check had moved a private cell.

**Cause.** The second save was made only if it changed the document.

**Fix.** It follows every vote that commits while the first save of the mode is pending.

**Test.** `test_plan_just_before_the_observation_mode_tests_no_private_cell` in `tests/clearance/test_private_cells.py`.
