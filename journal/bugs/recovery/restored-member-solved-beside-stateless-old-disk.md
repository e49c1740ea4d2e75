# A restored member was `solved` beside an old disk that reported no state

**Found** as a lead on 55e36589 by a model, and reproduced in process.

**Symptom.** A store and the registry were restored from before `b` came into force, and `b` started on an unmarked disk from that time too.
The restored member stopped listing `b`, although a third member's link then showed that `b` had had channels. In the other order of reports it kept listing `b`.

**Cause.** A link counted as a sign of a lost state only until its member had reported.

**Fix.** A link from after the last epoch of that store counts later too, and the restored members list the name again until it has a state.

**Variants without a third member.** A member that had lost its channels was not listed if it reported before the restored one, or if its backup had no state and the registry no record.
A restored member now lists every member that is unreported or lost, in any order, except one whose unmarked store shows that it never had channels.
That [costs availability](restored-member-waits-for-restored-empty-member.md). `test_restored_member_lists_a_member_whose_later_channels_are_lost` shows them.

**Open.** An empty store without a record looks like a newcomer's. If the restored member was the only neighbour of `b`, whose disk is empty or unmarked, all disks are the same as in an execution in which nothing happened after the backups.
That is [this case](solved-on-neighbour-channel-after-restores.md).

**Test.** `tests/core/test_recovery_failover.py::test_restored_member_lists_a_stateless_old_disk_whose_state_a_link_shows`
