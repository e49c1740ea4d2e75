# The vote of a what-if showed that it adds or moves a private cell

Found by the paired test, which a model wrote.

**Symptom.** The asker's vote had a summary exactly if any of its channels changed.

**Cause.** A save's vote always has one, for its new revision. A what-if has no revision.

**Fix.** The asker's vote always has a summary. The leader never counted it.

**Test.** The paired runs of `tests/clearance/test_private_cells.py`, which fail when this leak is seeded.
