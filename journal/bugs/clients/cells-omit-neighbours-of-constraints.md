# `get cells` called a shared cell private

Found by a user trial (by a model).

**Symptom.** SHARED WITH was empty for a cell that a constraint or an acceptance shows.

**Cause.** It listed only standing consent.

**Fix.** It lists the same neighbours as the page.

**Test.** `test_cells_list_the_neighbours_of_their_constraints_and_acceptances` in `tests/product/test_command_texts.py`.
