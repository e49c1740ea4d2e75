# The cut-over forgot a held correction of `current`

Found by the `radios` tester (a model).

**Symptom.** A neighbour's new cell started on the channel that a table had stated.

**Cause.** The correction became a confirmation only in the epoch that observed it, and the cut-over removed the mark first.

**Fix.** Clearance stores the statement with the save. A store of 0.7.0 has its pending corrections confirmed at the first start.

**Test.** `tests/clearance/test_statements.py::test_held_correction_keeps_its_channel_at_the_cut_over`.
