# A share with a non-member is `incomplete` after a restart (open)

Found by a model.

**Symptom.** `a` shares a cell with the non-member `future`. After a restart of `a` and of the coordinator, it lists `future` as `unverified`, also after a nightly run.

**Cause.** The rule for [silent rollbacks](../../decisions/silent-rollbacks.md). No process can tell these executions apart:

1. `a` and the coordinator stop, and start again.
2. They stop, and both file systems are snapshotted. They start, `future` is invited and joins with a constraint on the shared cell, and takes its channel, so that `a` moves.
   `future` goes offline and stays on the air. Both snapshots are restored, and both start again.

`solved` is right in the first, and breaks P12 in the second.

**Fix.** None. Each option was rejected by reading, because it answers `solved` in the second execution:

| Option | Why it fails |
| --- | --- |
| Exempt names without an invitation or a record | Both are lost with the snapshot. |
| Exempt names that left or were revoked | A readmission is lost in the same way. |
| End the listing after a timeout or a nightly run | `future` can be offline for any time. |
| Trust a marker of a clean shutdown | The snapshots contain it. |

**Second reading** (by a model that did not write the rule, and by reading only). The argument holds. After block-level snapshots and a reboot, both executions have the same disks,
file metadata and messages. The script for this bug therefore stays failing. Three further options were rejected:

| Option | Why it fails |
| --- | --- |
| A marker in memory that outlives the process, such as in `/dev/shm` | It tells the two executions apart without a reboot. But it also matches if the directories were copied to other machines, ran there, and the originals were started again. |
| Trust a replica that kept running | It learns the epoch once a second, so it can miss the last ones that a snapshot of etcd undoes. |
| End the listing once the name connects without a state | It may have lost its disk, with its radios still on the air. |

The listing ends when the name has channels, or when the owner removes it from `shared_with`. The cell keeps its channel meanwhile.

**Test.** `tests/core/test_handover.py::test_member_that_shares_a_cell_with_a_non_member_is_solved_after_a_restart`
