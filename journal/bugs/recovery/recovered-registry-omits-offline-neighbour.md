# An intact store reported a lost revision after a neighbour's lost disk and two lost registries

**Found** by the simulator: loss seeds 14000000287, 14300001702, 14300004817 and 15100002918 (P4).

**Symptom.** A member shares a cell with a neighbour, and is offline through all of this: the registry is lost, perhaps with the neighbour's disk, the neighbour commits a revision,
the neighbour's disk is lost or restored from a backup, and the registry is lost again. The member then reported a revision as lost that never existed, and waited for a whole document.

**Cause.** The first recovered registry never hears from the member, so it lists no link with it. The neighbour's new state is later than that recovery,
so after its loss `StoreRecovery.on_report_answered` took the registry's list as complete, and dated the link's absence. The member read that date as a removal by a later disk of its own.

**Failed attempt.** After a recovery of the registry, a peer that the state defers kept its earlier date. That missed the cases in which the neighbour's document does not name the member,
and hid a removal that the recovered registry had committed itself.

**Fix.** The answer to a lost state names the members that have not reported since the recovery (`ReportAnswer.unreported`). Each gets the last epoch in which the link is known to have been absent:
that of the neighbour's first report to this registry, or of the member's restored record. It gets none if the neighbour has shown this leader the link. No date is later than before, so the fix adds no report.

**Cost.** The old date also revealed, by chance, a removal of which nothing remained. In one execution `a` shares a cell with `b`, and stops. In the other it unshares, stops, and gets its earlier disk.
`b` then loses its disk with the registry, and all that remains is equal. Neither is reported now after a second loss of `b`'s disk, [as after the first](lost-link-shows-false-loss.md).
A member that lost its disk also learns up to 256 names of offline members, and stores a row for each.

**Open.** The false report remains if the neighbour has not shown the link, and the registry lacks the member's name or has over 256 unreported members. It lacks a name if every replica's disk is lost,
and the backup predates the member. The simulator gives its leaders no names, and seed 15100002918 passes with them. Naming the reported members instead was rejected: every later lost disk would get the list of all members. It also remains if the neighbour
is intact in one recovery and had lost the link in an earlier one, or if the leader changes between the neighbour's last sync and its loss.

In seed 14300001702 at d3ef1b66, the first registry returns unnoticed to a snapshot from before the link. No fix is possible there: the neighbour gets a list without the member, from a registry that looks intact.
It gets the same list from an intact one if the member has unshared, and has then returned to its earlier disk. That registry is lost before the member connects.

**Tests.** `tests/core/test_unlinked_copies.py`. Its expected failures are `test_intact_member_lacks_no_revision_after_two_disks_and_two_registries` without names, `test_intact_member_lacks_no_revision_after_a_snapshot_a_disk_and_a_registry`, and
`test_lost_link_removal_is_reported_after_a_second_disk_loss` without a witness. `scripts/reproductions/history/intact-member-told-lost-after-two-registry-losses.py` shows the bug on real processes.
