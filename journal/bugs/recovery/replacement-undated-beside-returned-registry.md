# A returned registry asked for a replacement again

**Found by** a model that replayed the faults of loss seed 645402407. It was not repeated on real processes.

**Symptom.** An agent started on an old disk beside an empty registry, and its operator saved a whole document before the first update arrived. That revision did not come into force.
The registry then returned to a snapshot of the lost one, which named another revision with that number. The agent reported that revision as lost, and answered nothing until the next `apply` (P6).
That revision was lost, so no answer was wrong.

**Cause.** The replacement had the old disk's epoch, which is before the lost revision's. A save after the first update has that update's epoch.

**Fix.** The first update of the run that saved it dates the replacement too. That date only orders it against the revisions that a registry names. The save's consent decisions keep the earlier one,
so that they are not discarded with the old disk's.

**Limit.** If the agent restarts before that update, it still asks again. A later run's update would hide the revisions of a disk that ran in between.

**Test.** `test_replacement_outlasts_a_returned_registry[0]` and `test_replacement_of_an_earlier_run_hides_no_revision_of_a_later_disk`.
