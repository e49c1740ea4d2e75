# A first start over a day after `init` was a recovery

**Found by** a model. Early members were `incomplete` and `blocked` beside names that had not joined.

**Cause.** Any empty registry of a cooperative older than a day counted as lost.

**Fix.** The original directory of `init`, and one that `add-replica` made from it, are known never to have started
([epochs-restart-on-first-day](../core/epochs-restart-on-first-day.md)). Their epochs start from the clock, without a recovery. A first
attempt failed, because the skipped numbers looked like a change of leader. The header now has the first leader's epoch.

**Open.** A copy of the directory of `init` is identical to the offline copy after a lost disk, so its late first start is still a
recovery. An attempt took such a copy for new at any age. It passed the expected failure, but after a real loss a member without its disk was `solved` on the channel
of an offline neighbour (`tests/coordinator/test_snapshot_epochs.py::test_late_start_of_the_offline_copy_is_a_recovery`). It was undone: a delay is better than a wrong answer.

**Test.** `tests/coordinator/test_lost_membership.py::test_late_first_start_is_no_recovery`.
