# A what-if tied an edit to a held save through an undone entry

Found by the `guard2` tester (a model), on real processes.

**Symptom.** A what-if answered `unsatisfiable` for an edit that came into force when it was saved.

**Cause.** A save removes the keys that are in force from the rows of pending saves, and the preview did not.

**Fix.** Both call `_remove_keys_in_force`.

**Test.** `test_what_if_does_not_tie_an_edit_to_a_held_save_through_an_undone_entry` in `tests/core/test_held_neighbours.py`.
