# A refutation outlived a wider band plan while a disk hung

Found by a model.

**Symptom.** A satisfiable change stayed `unsatisfiable` until the disk of its neighbour returned (P3).

**Cause.** The leader waited for every member with a session to check the proof against the new plan.

**Fix.** A member that reports itself unavailable counts as offline there, as elsewhere.

**Test.** `tests/product/test_hung_disk.py`
