# The proof against a held save kept its cell observed after the cut-over

Found by the `repairs` tester (a model), on real processes.

**Symptom.** The neighbour was `unsatisfiable`, with both radios on one channel, although the held cell could move.

**Cause.** A held cell stayed observed if any proof named it and used any constraint.

**Fix.** The proof must use a conflict of that cell, and must hold on the variant, so that it uses no held entry.

**Failed first.** The first fix compared the proofs only with the variant without any mark. A proof that needs another cell to stay observed then kept no mark, and no variant was left (seed 58 of `--faults --held --observation`). Marks are now kept until no further proof holds.

**Test.** `tests/core/test_held_observation.py::test_proof_against_a_held_save_keeps_no_cell_observed`, and `test_cell_stays_observed_if_only_another_observed_cell_keeps_it_from_moving`.
