# A silently rolled-back registry decides on its old state (open)

**Found** by the simulator ([checker-exemptions.md](../../reviews/checker-exemptions.md)). n can commit onto the channel that the offline m took in a lost epoch. It lists m, and is `incomplete`.

**Cause.** Only m's disk holds the lost epoch.

**No fix is possible** within the other promises. In one execution m goes offline and the leader restarts. In the other m first moves, n does not hear of it, and the
coordinator's file system returns to a snapshot. Every running process has the same state in both. P8 and O18 require n's change to commit in the first.
The documented `restore` can be told apart, and blocks that change. So do a copied directory, and an old one that is moved back
(`tests/coordinator/test_snapshot_epochs.py::test_renamed_old_directory_takes_no_channel_from_an_offline_member`).

The simulator's check for new conflicts no longer stops after a silent rollback. Loss seeds 83000 to 83699 passed without that exemption.

**Test.** `tests/core/test_lost_histories.py::test_old_registry_commits_no_cell_onto_the_channel_of_an_offline_member`. Its case `snapshot` is an expected failure, as is
`tests/core/test_silent_rollback.py::test_change_beside_a_member_that_moved_in_a_lost_epoch_keeps_the_promises[3]`.
