# A cell was cleared onto the `current` of a held new cell

Found by the `guard` tester (a model), on real processes.

**Symptom.** The two cells shared a channel against their saved rule. Beside a refuted save, 0.7.0 has the bug too.

**Cause.** The check left out the cells that the variant lacks, although one with `current` is on the air.

**Fix.** Such a cell takes part with that channel. [The decision](../../decisions/rules-beside-held-saves.md) has the costs.

**Test.** `test_rule_of_a_held_new_cell_protects_its_current_channel` in `tests/core/test_held_displacements.py`.
