# The exact export is refused on an old disk after a lost registry

Found by a model. **Open.** No fix was tried.

**Symptom.** `apply` exits with 2 for consent that is in force, and needs `--force`. An older file is saved and stopped afterwards, instead of refused. No data is lost.

**Cause.** The replica's revision numbers (7277e855) reveal the old disk before any link is compared, and an agent whose old state counts as in force requests no copies. It is a regression of that fix, which stays because an unnoticed old store was worse.

**Test.** `tests/product/test_old_disk_guards.py` is expected to fail.
In `scripts/reproductions/history/`, `old-disk-gets-no-copies-after-registry-loss.py` shows it on real processes.
