# A held cell stayed observed although moving it solved its conflict

Found by the `moves` tester (a model), in the first fix of held cells' marks.

**Symptom.** The neighbour was `unsatisfiable`, with both radios on one channel.

**Cause.** Every held cell with a conflict kept its mark.

**Fix.** It keeps the mark only while a proof uses it.

**Test.** `tests/core/test_held_observation.py::test_held_cell_stays_observed_only_if_its_conflict_has_no_solution`.
