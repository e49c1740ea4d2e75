# A hooked radio went off to wait for a person

Found by the `radios` tester (a model).

**Symptom.** About half of the swapping radios of the operator with a hook were off.

**Cause.** A person had the higher token only in the mode `manual`.

**Fix.** Every operator without a confirming hook has it.

**Test.** `tests/clearance/test_cycles.py::test_cells_of_a_person_who_takes_runs_go_off_before_those_of_a_hook`.
