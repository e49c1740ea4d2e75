# A radio went off for a swap with an operator whose `watch` had exited

Found by the `gate` tester (a model).

**Symptom.** It stayed off until that `watch` returned.

**Cause.** A cell counted as ready for 60 s after the last poll.

**Fix.** A hook counts for 10 s, and not after its release.

**Test.** `tests/clearance/test_cycles.py::test_no_cell_goes_off_for_a_hook_that_has_stopped`.
