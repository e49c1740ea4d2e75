# A pruned revision was read as a lost one

Found by a model.

**Symptom.** After a registry restore, a readmitted member with revision 3 claimed to lack revision 1.

**Cause.** The revision in force was the lower bound of a loss, and the revocation had reset it.

**Fix.** A number below the saved revision whose identifier the store no longer keeps is no loss.

**Test.** `tests/core/test_recovery.py::test_pruned_revision_that_a_restored_registry_revives_is_not_lost`. A simulator seed showed the same bug.
