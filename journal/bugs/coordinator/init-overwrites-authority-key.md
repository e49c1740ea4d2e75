# `cooperative init` overwrote the authority's key

Found by a model.

**Symptom.** Only `ca.pem` was missing. The coordinator's error advised `init`, which replaced `ca-key.pem` and locked everyone out.

**Cause.** `init` and `add-replica` looked only for `ca.pem`.

**Fix.** They refuse a directory with any file of an authority, and the error advises a copy. Refusing a registry too was undone: it is not overwritten, and everyone can enrol again beside it.

**Test.** `tests/coordinator/test_used_directory.py`
