# A returned registry asks for a replacement again (open)

**Found by** a model that replayed the faults of loss seed 645402407. It was not repeated on real processes.

**Symptom.** An agent starts on an old disk beside an empty registry, and its operator saves a whole document before the first update arrives. That revision does not come into force.
The registry then returns to a snapshot of the lost one, which names another revision with that number. The agent reports that revision as lost, and answers nothing until the next `apply` (P6).
That revision was lost, so no answer is wrong.

**Cause.** The replacement has the old disk's epoch, which is before the lost revision's. A save after the first update has that update's epoch.

**Fix.** None was tried. Dating it by a later run's update would hide a later disk's revisions. Dating it within its own run looks safe, but must also date that save's consent decisions.

**Test.** `test_replacement_outlasts_a_returned_registry[0]`, an expected failure.
