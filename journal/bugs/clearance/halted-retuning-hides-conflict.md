# A conflict on the old channel of a halted retuning was not listed

Found by the check of the promises on 0.7.0 (a model).

**Symptom.** The mode began during a retuning, and a conflict of the target then halted it. The radio's conflicts on its old channel were listed nowhere.

**Cause.** The cell stayed observed on its target.

**Fix.** A cell whose target is in a conflict, and that nobody has cleared, is observed on its confirmed channel.

**Test.** `tests/clearance/test_statements.py::test_cell_whose_retuning_an_own_conflict_halts_is_observed_on_its_old_channel`.
