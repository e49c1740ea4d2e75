# The first start after an upgrade needed a write

Found by a model, in the [design review](../../reviews/design-review.md).

**Symptom.** In process, an old store did not open while SQLite refused writes (K35).

**Cause.** Opening wrote the cooperative's id and the store version.

**Fix.** If those writes fail, the next commit repeats them first. Any start still needs room for SQLite's own shared-memory file, and for a checkpoint after a crash.

**Test.** `tests/agent/test_store_upgrade.py`
