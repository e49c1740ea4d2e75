# The totals of a region counted private cells

Found by the `privacy` tester (a model), by reading.

**Symptom.** With 10 shared cells, the plans that neighbours received counted up to 18 members.

**Cause.** `Echo.cell_count` and `edge_count` covered every own member of the region.

**Fix.** They count the members that have a constraint, and the edges among those. The costs of the lanes still include violated private rules, because a lane is a
solution only if it has none. They take the place of the nogoods that backtracking would derive from those rules.

**Test.** `tests/search/test_region_privacy.py`.
