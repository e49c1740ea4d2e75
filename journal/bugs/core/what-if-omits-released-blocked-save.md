# A what-if left out a blocked save that the edit released

Found by the `saves` tester (a model), on real processes. An unreleased fix had caused it.

**Symptom.** It showed one retuning, and the save made two.

**Cause.** The preview held every blocked unit, although a save tries the whole revision too.

**Fix.** It does so only if the edit relaxes no saved entry.

**Test.** `test_preview_keeps_a_blocked_save_that_the_edit_may_release` in `tests/core/test_remainder_attempts.py`.
