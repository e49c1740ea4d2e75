# A broken radio kept off a working own cell that could move alone

Found by the `gate` tester (a model).

**Symptom.** Every retry had both cells, and the hook switched both off before it failed.

**Cause.** A run has each cell with all cells that it needs, although those may not need it.

**Fix.** After a failure, the needed cells move first, in a run of their own.

**Test.** `tests/clearance/test_cell_state.py::test_cell_that_a_failed_one_needs_gets_a_run_of_its_own`.
