# A cell with a held edit or removal was never observed

Found by the `record` tester (a model).

**Symptom.** In the observation mode, its neighbour was `solved` with both radios on one channel, or an epoch moved its target.

**Cause.** `observed` is a field of the cell's entry, so the variant held the mark with the edit.

**Fix.** A variant observes each held cell that is on the air on its channel in force. A copy of the store from before those marks cannot derive such a variant, so its channels stay fixed until the whole revision commits.

**Test.** `tests/core/test_held_observation.py::test_conflict_with_a_held_cell_is_listed`. `tests/core/test_held_observation.py::test_neighbour_is_told_of_a_held_cell_that_is_confirmed_on_its_channel`.
