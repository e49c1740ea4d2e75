# `watch` started a cell on a withdrawn channel after the deadline

Found by the `radios` tester (a model) and the `interfaces` tester (a model).

**Symptom.** The retry of a failed run, or the 17th group of a run, started long after its clearance.

**Cause.** `watch` queued events, and executed them without asking the agent again.

**Fix.** There is no queue. A run has only the groups that can start at once, and the agent clears each retry anew.

**Test.** `tests/product/test_watch_instructions.py::test_cells_of_a_failed_run_are_cleared_again_before_each_retry` and `test_run_has_no_more_groups_than_free_hooks`, and `tests/product/test_watch_stops.py::test_cell_that_lacked_a_free_hook_does_not_start_after_the_deadline`.
