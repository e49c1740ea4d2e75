# A preview said that no cell moves, and the save unblocked a change that moved one

Found by a model.

**Symptom.** A neighbour's change needed a locked channel or that of an offline member. `unlock --dry-run` said that no cell would be retuned, and the epoch after the save moved the cell.

**Cause.** The answer checked only accepted proofs, and a blocked change has none.

**Fix.** The agent remembers for five minutes the blocked attempts that reached it. A document that relaxes any entry in force names their neighbours, so the answer can name one that the save does not release. A row stores the record, because a restart lost it until the next retry. That costs each participant one fsync when a change becomes blocked.

**Test.** `tests/product/test_released_revision.py`, and `tests/core/test_unblocked_neighbours.py`, also with a restart.
