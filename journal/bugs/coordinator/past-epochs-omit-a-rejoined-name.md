# Past epochs did not list a name that had joined in a lost epoch

**Found** by the simulator (loss seed 9100002474 at 7c330b5). After a silent rollback of the registry and of two disks, the new leader's first epochs
gave one member a channel that conflicted with what the other had been told, and did not list it.

**Cause.** The other had joined again before the member returned, so it counted as confirmed for the earlier epochs too.

**Fix.** `LogEntry.confirmed_epochs` has such a name listed until the epoch that put it in force.

**Cost.** Those past epochs are `incomplete` after an ordinary failover too, and 404 at an agent of 0.5.0. Only the leader that committed the join knows its epoch.

**Test.** `tests/core/test_lost_histories.py::test_past_epochs_list_a_name_that_has_joined_again_before_the_member_returns`.
