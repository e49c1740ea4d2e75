# A snapshot returns a withdrawn acceptance that was saved without a coordinator (open)

**Found by** the simulator (seed 15111000125 with files without consent sections). A model traced it. It was not shown on real processes.

**Symptom.** An agent saves an acceptance before it has reached a coordinator since its start, and its disk is copied before it applies another epoch. The operator later withdraws the acceptance.
The disk returns to that snapshot without `restore`, and the loss is reported. A forced file without `accepted` keeps the acceptance, and it binds again (P11).
In the seed, the later state lacked the acceptance because of an earlier disk loss. The scripted case withdraws it.

**Cause.** Such a decision is dated one epoch after the store's. Detecting the loss discards only the decisions up to the store's epoch, so this one counts as made after the loss, and no copy overrides it.

**Why it is open.** Two executions give the same decisions in the store, the same revision numbers and the same copy at the neighbour:

1. a accepts while cut off (revision 2), and the snapshot is taken. It connects and withdraws (revision 3). The disk returns to the snapshot.
2. The snapshot is taken. a accepts and withdraws (revisions 2 and 3). The disk returns to the snapshot, and a accepts while cut off (another revision 2), and restarts.

The acceptance must end in the first, and last in the second. A record of every revision's identifier would tell them apart, but the leader sends only those of the latest revisions.
In the seed, the registry had never seen the snapshot's revision.

**Failed attempt.** Discarding all decisions at the loss passes the seed and the first execution. It deletes the acceptance that the operator stated in the second.

**Avoiding it.** Apply a file that has the section `accepted`. `restore` discards the backup's decisions.

**Tests.** `tests/core/test_snapshot_acceptances.py`: `test_snapshot_returns_no_withdrawn_acceptance_saved_without_a_coordinator` is the expected failure, and the next test is the second execution.
