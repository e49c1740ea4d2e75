# A first start over a day after `init` was a recovery

**Found by** the `cluster` tester (a model). Early members were `incomplete` and `blocked` beside names that had not joined.

**Cause.** Any empty registry of a cooperative older than a day counted as lost.

**Fix.** The original directory of `init`, and one that `add-replica` made from it, are known never to have started
([epochs-restart-on-first-day](epochs-restart-on-first-day.md)). Their epochs start from the clock, without a recovery. A first
attempt failed, because the skipped numbers looked like a change of leader. The header now has the first leader's epoch.

**Open.** A copy of the directory of `init` is identical to the offline copy after a lost disk, so its late first start is still a
recovery.

**Test.** `tests/coordinator/test_lost_membership.py::test_late_first_start_is_no_recovery`.
