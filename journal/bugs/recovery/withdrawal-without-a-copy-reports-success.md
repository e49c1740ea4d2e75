# A withdrawal from an offline neighbour reports success after a lost store

Found by a model. **Open.** No fix was tried.

**Symptom.** Behind a blocked replacement, the command exits with 0 while the constraint still binds (V10). That is `unshare` after a restore or on an old disk, and `apply --unshare` or `remove cell` on an empty one.

**Cause.** The neighbour has sent no copy to compare. [The fix for `unshare`](unshare-after-lost-disk-reports-success.md) covers only links whose own end is unknown, and no withdrawal is recorded for a replacement or a removed cell.

**Test.** `tests/product/test_unlisted_withdrawals.py` is expected to fail.
In `scripts/reproductions/history/`, `unshare-after-restore-reports-success.py` and `apply-unshare-after-lost-disk-reports-success.py` show it on real processes.

**Variants.** A model showed the same for `unshare` after one lost disk, if another neighbour was online during the recovery (`unshare-after-partial-copy-reports-success.py`).
After a readmission and a lost registry, it also exits with 0 while the owner lists the constraint as bound (`unshare-after-readmission-reports-success.py`). Neither has a test of its own.
