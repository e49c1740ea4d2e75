# A tightened table was held behind a refuted list edit

Found by the `guard2` tester (a model), on real processes.

**Symptom.** A new row of a `forbidden` constraint was held, so its pair stayed on the air.

**Cause.** Every edit of a constraint counted as a relaxation, except a wider separation.

**Fix.** Each type of constraint is compared with its earlier version.

**Test.** `test_only_a_relaxed_constraint_waits_for_a_held_list_edit` in `tests/core/test_held_neighbours.py`.
