# A cell with a held edit stayed observed after the cut-over

Found by the `record` tester (a model).

**Symptom.** A neighbour's solvable change was refuted by a lock that nobody had set.

**Cause.** The variant kept the version in force, with its mark.

**Fix.** A variant drops the mark of each held cell unless a proof uses it with its conflict.

**Test.** `tests/core/test_held_observation.py::test_held_cell_without_a_conflict_can_move_after_the_cut_over`.
