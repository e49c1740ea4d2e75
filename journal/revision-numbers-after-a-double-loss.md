# Revision numbers restart after a lost disk and registry (open)

**Found** by a model ([checker-review.md](checker-review.md)).

**Cause.** Those two hold the only copies. A restored registry gives the numbers up to its backup, now also those that were not in force.

**Fix, if the replaced registry is readable.** `restore` keeps each member's highest revision that it has from after the backup (`ChangeTable.select_later_rows`).
An empty store, or one as old as the backup, then names the revisions that it lacks, and continues above them. A copy of the numbers at each replica would also cover a
registry that is lost without the replicas' directories. It was not tried: it would be rewritten for every save of any member, and would still lag.

**No fix is possible** once every copy is lost, while numbers grow by 1 with each save (A1). In one execution a member saves one change of a private cell after the last backup, and in the other
two. No neighbour hears of either, so after both losses all surviving state is equal, and the next numbers differ. Numbers from a clock would never repeat, but
break A1 for each newcomer after a restore, whose store looks the same. That was rejected on reading. Neighbours could hold the number, but would
then learn of each private edit, and a member may have none. A repeated number [no longer lets an old store win](old-replacement-overwrites-later-revision.md).

**Test.** `tests/coordinator/test_restored_revisions.py`, and `tests/core/test_lost_histories.py::test_revision_numbers_continue_after_a_lost_disk_and_registry`, an expected failure.
