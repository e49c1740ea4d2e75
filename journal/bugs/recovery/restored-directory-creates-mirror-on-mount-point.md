# A restored directory created its mirror on an unmounted mount point

Found by the `tools` tester (a model), by reading.

**Symptom.** After a lost disk, both copies could end up on the first disk.

**Cause.** No backup had the marker of the mirror directory's first use.

**Fix.** `restore` writes the marker, from the backup or from the mirror's location.

**Test.** `tests/product/test_copy_order.py::test_restored_directory_creates_no_mirror_on_an_unmounted_disk`.
