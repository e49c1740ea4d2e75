# A wait for a solved revision hung beside a later blocked save

Found by the `saves` tester (a model), on real processes. An unreleased fix had caused it.

**Symptom.** It lasted until the offline neighbour returned.

**Cause.** The new check for blocked entries ignored which revision was awaited.

**Fix.** A revision counts as covered if every held entry has its version, or a later one, in force.

**Test.** `test_wait_for_a_blocked_save_outlasts_the_commit_of_a_later_one` in `tests/product/test_held_saves.py`.
