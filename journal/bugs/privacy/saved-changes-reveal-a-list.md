# A neighbour can learn a shared cell's whole list

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** It saves one change for each channel under an accepted `offset`. Nine saves showed all four channels. A hard search shows as much.

**Cause.** Every verdict is an answer, and only what-ifs have a budget.

**Open.** A budget for saves would leave solvable changes undecided. Each channel shown in the test was committed, as the only solution of its change. P5 allows those values, and P6 requires them.

**Test.** `tests/core/test_inference_limits.py::test_saved_changes_of_a_neighbour_do_not_show_it_a_whole_list`, an expected failure.
