# A damaged mirror acknowledged saves that it could not restore

Found by the `tools` tester (a model).

**Symptom.** One bad row made the whole file unusable, and the running agent never noticed.

**Cause.** A write read only the manifest, and `restore` failed on any row.

**Fix.** Every refresh reads the whole file past the page cache, and sets a damaged one aside. The file has each row in two tables, and the store's checksum selects among them.

**Test.** `tests/product/test_disk_damage.py::test_store_outlasts_and_repairs_each_fault_of_the_mirror` and `test_mirror_with_one_damaged_row_is_restored`.
