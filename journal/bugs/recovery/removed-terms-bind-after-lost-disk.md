# After a lost disk, a removed constraint's terms bound under its reused name

**Found by** a model.

**Symptom.** The operator applied its file, removed a constraint and reused the name. When the neighbour returned, the removed terms bound.

**Cause.** `adopt_entries` saw a removal only in a stored document, and that revision had been pruned.

**Failed attempt.** It also read the removals that are kept for undoing, from the last replacement on. After a lost registry the removal comes into force, which deletes that record.
Any later `PUT` counted as the last replacement, and hid the removals before it.

**Fix.** `storage/removal_log.py` dates each confirmed removal of a constraint whose link is not verified, like any other decision. Detecting a loss discards those from before it.
A removal that is still pending also keeps the terms that are declared under the name, because only the copy shows whether they undo it.
A copy that arrives between a removal and its undoing now adds its terms to the removed history. Before, they were lost.

**Cost.** One small row for each such name, until the first save after the link is verified.

**Tests.** `tests/core/test_late_copies.py`.
