# A rule was dropped beside a held save that displaces its cell through long lists

Found by a developer (a model), on simulated agents.

**Symptom.** Six held new cells on six channels were to displace a cell. Its rule with another own cell was removed, and both got one channel.

**Cause.** The check tried to prove the displacement by a search over lists of up to four channels, and released the removal where it gave up.

**Fix.** The search is deleted. A revision with a held restriction that rules connect to the cells is no evidence that their channels are allowed.
[The decision](../../decisions/rules-beside-held-saves.md) has the costs.

**Test.** `test_rule_protects_beside_a_displacement_that_needs_a_search` and `test_rule_protects_beside_a_displacement_through_unchanged_cells_with_long_lists` in `tests/core/test_held_displacements.py`.
