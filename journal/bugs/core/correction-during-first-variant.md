# `excluded` lacked a conflict for one epoch

Found by seed 194 of `simulate --faults --held --observation`.

**Symptom.** A newcomer corrected `current` while its first variant was committing. The correction was held, and the neighbour on that channel was not told in that epoch (P1).

**Cause.** Corrections are sealed only for cells in force, and the leader took the exclusions to be valid after the variant's commit too.

**Fix.** Such a save ends the attempt at the variant, so the leader waits for new exclusions.

**Test.** `test_neighbour_is_told_of_a_correction_that_is_saved_during_a_first_variant` in `tests/core/test_held_observation.py`.
