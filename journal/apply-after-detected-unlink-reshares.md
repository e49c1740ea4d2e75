# An older file shares a cell again on a detected old disk (open)

Found by the `core6` tester (a model).

**Symptom.** With the registry lost, it needs no confirmation.

**Cause.** By reading, `find_unlinked_grants` returns early while a state is in force.

**Fix.** None was attempted.

**Test.** `scripts/reproductions/history/apply-after-detected-unlink-reshares.py`
