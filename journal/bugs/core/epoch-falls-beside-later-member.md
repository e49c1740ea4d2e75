# Epochs fall although a member with a later one connects within 4 s (open)

Found by a model. It is a variant of the known unnoticed snapshot.

**Symptom.** The coordinator's first disk returns after a recovery on a second one, where birch had joined. alder connects first, and reports a lower epoch than birch has.

**Cause.** The leader waits only for the members in its own registry. It also does not notice that a parent of its directory was moved.

**Attempt, not kept.** A replica that had followed no leader answered nobody for the whole 4 s. The script then passed, because birch connects after 2 s. But every restart of a coordinator withheld all reads
for 4 s, `test_member_that_missed_a_recovery_reports_no_lower_epoch_after_a_snapshot` failed on its longer timeout, and a member that connects in the fifth second would still show the bug.

**No wait is long enough.** In one execution the coordinator is stopped for an hour. In the other a second disk serves that hour, birch joins there, and the first disk returns. alder is offline in both.
Until birch connects, the coordinator's disk, its clock and alder's store are equal. The first execution must answer alder, so the second does too.
[Higher numbers for every start](../coordinator/epoch-repeats-after-clock-correction.md) would break a restore after a fast clock.

**Test.** `tests/coordinator/test_snapshot_epochs.py::test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk[True]`, an expected failure.
