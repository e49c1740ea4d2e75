# A deadline did not stop a cell that a person may have tuned to its target

Found by the `radios` tester (a model).

**Symptom.** `must_stop` stayed false in the mode `manual`.

**Cause.** A target became a claim only when it was replaced.

**Fix.** The deadline counts the present target, unless the cell was confirmed after the plan had withdrawn it.

**Test.** `tests/clearance/test_cell_state.py::test_deadline_stops_a_cell_that_a_person_may_have_tuned_to_its_target`.
