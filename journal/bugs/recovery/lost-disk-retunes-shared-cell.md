# A shared cell did not regain its channel

Found by a model.

**Symptom.** After a lost disk, the unchanged document moved a shared cell.

**Cause.** The copied channels were only initial values. A private cell's fresh choice, or its outdated `current`, cost as much to move.

**Fix.** The first decision pins the copied cells, and releases them only if the local solver finds no solution within 64 steps.

**Test.** `tests/core/test_needless_retuning.py::test_shared_cell_regains_its_channel_after_a_lost_disk`
