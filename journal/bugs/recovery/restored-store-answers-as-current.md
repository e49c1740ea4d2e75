# A restored agent without a coordinator answered from its backup

Found by a model.

**Symptom.** `set --locked` confirmed a lock that only the backup had, `get document` exited with 0, and `export` gave the backup's channels.

**Cause.** The commands relied on `lost_revisions`, which needs a session.

**Fix.** The status has `is_restored`, and no `last_known` meanwhile. A write that changes nothing is refused like any other, and `get` of the document exits with 4. Cost: a backup that is up to date gives no channels either, until a coordinator answers.

**Test.** `tests/product/test_outdated_input.py`
