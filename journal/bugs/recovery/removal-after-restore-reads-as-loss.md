# An own removal was read as a lost revision

Found by a model.

**Symptom.** A restored agent removed a constraint on an offline neighbour, and stayed `recovering` once that returned. The same happened after an exact replacement.

**Cause.** The neighbour's copy was compared with the present revisions, and not with the backup or replacement.

**Fix.** The agent stores an own end that changes before its copy has arrived, under `earlier_end/`, and compares the copy with that too.

**Test.** `tests/core/test_loss_detection.py::test_removal_after_a_restore_is_no_loss`.
