# Revision numbers restart after a lost disk and registry (open)

**Found** by a model ([checker-review.md](../../reviews/checker-review.md)).

**Cause.** Those two held the only copies. A restored registry gives the numbers up to its backup, now also those that were not in force.

**Fix, if the replaced registry is readable.** `restore` keeps each member's highest revision that it has from after the backup (`ChangeTable.select_later_rows`).
An empty store, or one as old as the backup, then names the revisions that it lacks, and continues above them.

**Fix, if a replica's directory remains.** The leader publishes each member's latest revision to every replica, which writes them to `revisions.json` once a second (`coordinator/replica_revisions.py`).
A term that starts with a recovery names those from after its registry's last epoch, as `restore` does. With a prototype of that copy in the simulator, 377 of 600 loss seeds used it, and none failed because of it.

**Cost.** While members save or retune, each replica rewrites that file every second, without an fsync. A killed replica's copy lacks up to a second of saves, and a power loss may damage it, after which it is ignored.
Only the leader's copy is used, and not in a recovery that a member starts.

**No fix is possible** once every copy is lost, while numbers grow by 1 with each save (A1). In one execution a member saves one change of a private cell after the last backup, and in the other
two. No neighbour hears of either, so after both losses all surviving state is equal, and the next numbers differ. Numbers from a clock would never repeat, but
break A1 for each newcomer after a restore, whose store looks the same. That was rejected on reading. Neighbours could hold the number, but would
then learn of each private edit, and a member may have none. A repeated number [no longer lets an old store win](old-replacement-overwrites-later-revision.md).

**Test.** `tests/coordinator/test_restored_revisions.py`, and `tests/core/test_lost_histories.py::test_revision_numbers_continue_after_a_lost_disk_and_registry`, an expected failure.
