# A rule was dropped beside a blocked save that displaces its cell

Found by the `guard` tester (a model), on real processes.

**Symptom.** A cell was cleared onto the channel of another own cell, which a held third cell should have displaced.

**Cause.** The check followed only rules that tie channels together, and no separation.

**Fix.** It also follows every rule to the cells of held entries. [The decision](../../decisions/rules-beside-held-saves.md) has the costs.

**Test.** `test_rule_protects_beside_a_blocked_cell_that_displaces_its_cell` in `tests/core/test_held_displacements.py`.
