# A restored store from before its first epoch believed `current` after a readmission

Found by the `tools` tester (a model).

**Symptom.** The cell was `on_air` on an outdated channel, and a neighbour started on its real one.

**Cause.** A store without a state in force was taken for that of a new member.

**Fix.** A restored store with a saved cell makes every cell `unknown`, because that save may have committed since.

**Test.** `tests/clearance/test_statements.py::test_store_from_before_the_first_epoch_knows_no_channel_after_a_readmission`.
