# An agent that had seen a later mirror went on voting

Found by the `tools` tester (a model).

**Symptom.** With the mirror's disk mounted late, a cell moved although an acknowledged revision locked it.

**Cause.** The store was restored only at a start. Later, a mirror that was ahead only refused saves.

**Fix.** The runner stops its core and restores the store while the process runs. It looks for a missing disk each second.

**Test.** `tests/product/test_copy_order.py::test_lock_in_a_mirror_that_is_mounted_late_holds`.
