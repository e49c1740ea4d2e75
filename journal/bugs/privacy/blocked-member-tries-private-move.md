# A blocked member started an attempt for the move of a private cell

Found by the paired test, before any release had this bug.

**Symptom.** Once blocked saves were held like refuted ones, a plan that withdrew a private cell's channel made its blocked owner start a further attempt.

**Cause.** Every cell outside the plan was a unit that a variant could put into force by itself.

**Fix.** `find_holdable_moves` leaves out the private cells that the plan check moves, or that cannot move.

**Test.** `test_plans_do_not_test_the_private_cells_of_a_blocked_member` in `tests/clearance/test_private_cells.py`.
