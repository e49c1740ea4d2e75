# An intact store reports a lost revision after two lost disks and two lost registries

**Found** by the simulator: loss seed 14000000287 at d877f01c (P4). **Open.** It is the limit that `lost-link-shows-false-loss.md` names. It has not been run on real processes.

**Symptom.** A member shares a cell with a neighbour, and is offline through all of this: the registry and the neighbour's disk are lost, the neighbour commits a revision,
the neighbour's disk is lost again or restored from a backup, and the registry is lost again. The member then reports a revision as lost that never existed, and waits for a whole document.

**Cause.** The first recovered registry never hears from the member, so it lists no link with it. The neighbour's new state is later than that recovery,
so after its second loss `StoreRecovery.on_report_answered` takes the registry's list as complete, and dates the link's absence. The member reads that date as a removal by a later disk of its own.

**Failed attempt.** After a recovery of the registry, a peer that the state defers kept its earlier date. That passed the seed and the two scripted cases with a deferred peer, but not the two in which the neighbour's document does not name the member.
It also hid a real loss: a member that had removed the link, and returned on a disk from before that, reported no lost revision. A false report stops one member until its operator acts,
and a missed one undoes a removal unnoticed, so the attempt was undone.

**Not tried.** The registry could state which members have not reported since its recovery, so that the absence of their links stays undated. That needs a new field in `ReportAnswer`.

**Test.** In `tests/core/test_unlinked_copies.py`, `test_intact_member_lacks_no_revision_after_two_disks_and_two_registries` is expected to fail.
`test_recovered_registry_that_knows_of_the_removal_reveals_an_old_disk` passes, and its deferred case fails with the attempt.
