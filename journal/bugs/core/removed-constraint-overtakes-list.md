# A removed constraint overtook a held list edit of its cell

Found by a developer (a model) by reading, and repeated on real processes.

**Symptom.** An operator took channel 1 from a cell's list, and then removed a constraint of that cell. The list edit was held, and the removal came into force. The neighbour was `solved` and cleared for channel 1, where the cell still was (P12). 0.7.0 has the bug beside a refuted edit, and waits beside a blocked one.

**Cause.** Only terms that the saved revision keeps were protected.

**Fix.** The removal is held with the list edit. [The decision](../../decisions/rules-beside-held-saves.md) has the costs.

**Test.** `test_removal_of_a_constraint_waits_for_a_held_list_edit_of_its_cell` in `tests/core/test_held_displacements.py`.
