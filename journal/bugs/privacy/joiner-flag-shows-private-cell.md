# A joiner told the leader whether its private cells had a `current`

Found by the paired test, which a model wrote.

**Symptom.** `Sync.has_current` and `Progress.has_current` were false because of a private cell, and the first frames of a cold solve came later.

**Cause.** Both flags, and the delay of the first choice, looked at all cells.

**Fix.** They look at the shared cells.

**Test.** The paired runs of `tests/clearance/test_private_cells.py`, which fail when this leak is seeded.
