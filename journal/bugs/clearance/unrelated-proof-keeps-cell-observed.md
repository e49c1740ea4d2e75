# The proof against a held save kept its cell observed after the cut-over

Found by the `repairs` tester (a model), on real processes.

**Symptom.** The neighbour was `unsatisfiable`, with both radios on one channel, although the held cell could move.

**Cause.** A held cell stayed observed if any proof named it and used any constraint.

**Fix.** The proof must use a conflict of that cell, and must hold on the variant without the marks, so that it uses no held entry.

**Test.** `tests/core/test_held_observation.py::test_proof_against_a_held_save_keeps_no_cell_observed`.
