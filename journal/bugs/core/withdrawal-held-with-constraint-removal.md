# A withdrawal of consent was held with the removal of a constraint

Found by the `guard2` tester (a model), on real processes.

**Symptom.** A save that ended all dealings with a neighbour stayed behind a refuted list edit.

**Cause.** The removal of the own constraint waits, and the save was one unit.

**Fix.** A save that only removes rules or constraints and withdraws consent is two units. Neither can be refuted, so only such a wait separates them.

**Test.** `test_withdrawal_of_consent_does_not_wait_with_the_removal_of_a_constraint` in `tests/core/test_held_neighbours.py`.
