# `cooperative backup` replaced the last good file by an unusable or older one

Found by the `tools` tester (a model) as a lead, and shown by the `operations` tester (a model).

**Symptom.** After a flipped bit in a large SQLite registry, the daily backup succeeded, and `restore` refused it.

**Cause.** Only the names of the operators were compared.

**Fix.** The command loads the rows as `restore` does. It keeps a file with a later epoch, band plan, settings, rotation, key or revocation. The registry has no checksum, so a flipped bit that still loads is not found.

**Test.** `tests/coordinator/test_registry_copies.py::test_backup_is_not_replaced_by_a_worse_one`.
