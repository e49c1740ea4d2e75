# Persons who swapped with one hooked cell were told to go off one after another

Found by a reading of the limits of 0.7.0 (a model).

**Symptom.** The first was off until the last had acted.

**Cause.** A cell that was told to go off refused every probe.

**Fix.** It agrees to the probe of a cell that a person retunes.

**Test.** `tests/clearance/test_cycles.py::test_persons_that_swap_with_one_hooked_cell_are_told_to_go_off_together`.
