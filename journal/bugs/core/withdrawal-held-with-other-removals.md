# A withdrawal of consent is held with other removals

Found by the `guard3` tester (a model), on real processes.

**Symptom.** A list edit is refuted. One later save removes that cell's constraint, and withdraws consent on another cell. The withdrawal stays held if the consent was a mirrored constraint, or if the save also removes a cell.

**Cause.** The constraint's removal waits for the list edit. `_split_acceptances` separates the withdrawal only if all other entries are rules or constraints, and `_withdraws_consent` does not recognize a mirrored constraint.

**Open.** It is a regression: 0.7.0 holds no removal of a constraint, so the withdrawal comes into force.

**Test.** `-k in_one_save_with_other_removals` in `tests/core/test_held_constraint_edits.py`, two expected failures.
