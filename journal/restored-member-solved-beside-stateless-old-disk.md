# A restored member was `solved` beside an old disk that reported no state

**Found** as a lead on 55e36589 by a model, and reproduced in process.

**Symptom.** A store and the registry were restored from before `b` came into force, and `b` started on an unmarked disk from that time too.
The restored member stopped listing `b`, although a third member's link then showed that `b` had had channels. In the other order of reports it kept listing `b`.

**Cause.** A link counted as a sign of a lost state only until its member had reported.

**Fix.** A link from after the last epoch of that store counts later too, and the restored members list the name again until it has a state.

**Open.** If the restored member was the only neighbour of `b`, all disks are the same as in an execution in which nothing happened after the backups.
That is [this case](solved-on-neighbour-channel-after-restores.md).

**Test.** `tests/core/test_recovery_failover.py::test_restored_member_lists_a_stateless_old_disk_whose_state_a_link_shows`
