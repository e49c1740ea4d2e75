# The removal of a constraint passes its held stricter replacement

Found by the `guard3` tester (a model), on real processes.

**Symptom.** One save adds a wider separation under a new name, and is refuted. The next removes the old separation of the same cells, and comes into force. A later list edit of either operator then clears both cells onto one channel, which no revision of the declarer allows. The neighbour is `incomplete`, with the new constraint in `excluded`.

**Cause.** `Protection.list_lost` protects only terms that the saved revision has unchanged, and `may_displace_cell` considers only held lists and rules.

**Open.** 0.7.0 has it too. `list_lost` could also return terms that a saved constraint implies.

**Test.** `test_removal_of_a_constraint_waits_for_its_held_wider_replacement` in `tests/core/test_held_constraint_edits.py`, an expected failure.
