# Beside a blocked save, a what-if called a satisfiable edit unsatisfiable

Found by the `saves` tester (a model), on real processes, in the unreleased holding of blocked saves.

**Symptom.** The edit took the channel that the blocked save vacates.

**Cause.** The contradiction of the variant was given as the answer.

**Fix.** If a contradiction does not hold on the whole document, the what-if is repeated with the blocked saves.

**Test.** `test_preview_keeps_a_blocked_save_without_which_the_edit_is_contradictory` in `tests/core/test_remainder_attempts.py`.
