# `remove cell` showed that a guessed name was a private cell

Found by the `privacy` tester (a model), on real processes.

**Symptom.** The neighbour's constraint went from `declined` back to `waiting`, but only for a name that existed.

**Cause.** `remove_entries` deleted the refusals on a removed cell.

**Fix.** They stay, as they do in a patch.

**Test.** `test_removal_of_a_private_cell_keeps_the_refusal_of_a_guessed_name` in `tests/clearance/test_private_cells.py`.
