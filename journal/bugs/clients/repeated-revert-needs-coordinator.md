# The repeat of a saved `revert` needed a coordinator

**Found by** a model. During an outage, a repeat with the same `Idempotency-Key` got 503.

**Cause.** The handler read the document in force before the key was looked up.

**Fix.** It looks up the key first.

**Test.** `tests/product/test_revert.py`.
