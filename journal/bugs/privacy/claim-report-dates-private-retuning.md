# A claim report dated the retuning of a private cell

Found by the `privacy` tester (a model), on real processes.

**Symptom.** `ClaimReport.version` was the time of a private cell's move, to the millisecond.

**Cause.** Every row of any cell raised the one version.

**Fix.** Each neighbour has a version of its own, which rises only when the claims of a cell that it sees change. That costs one small row for each neighbour of a retuned
cell.

**Test.** The paired runs of `tests/clearance/test_private_cells.py`, which fail when this leak is seeded.
