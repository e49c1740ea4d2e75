# `restore --force` crashed on the damaged store that it replaces

Found by a model.

**Symptom.** One flipped bit in the index gave an `AttributeError` on each try.

**Cause.** `DatabaseReader.scan` took every key for a BLOB.

**Fix.** It raises `StorageError` for another type, which its callers handle as damage.

**Test.** `tests/product/test_damaged_store.py`
