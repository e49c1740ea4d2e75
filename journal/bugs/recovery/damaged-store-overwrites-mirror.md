# One flipped bit in the store destroyed the intact mirror

Found by the `tools` tester (a model).

**Symptom.** After a start on a damaged store, `restore` refused the mirror too. The private cells and rules were lost on both disks.

**Cause.** The first write of a run copied all raw rows if the revision's identifier matched. Nothing could tell a flipped bit that still decodes from an edit.

**Fix.** Each commit updates a checksum. A store that fails it, or does not load, is kept under another name and restored from the mirror. Without a mirror it is frozen, and replaces no backup. See [the decision](../../decisions/ordered-copies.md).

**Test.** `tests/product/test_disk_damage.py::test_mirror_outlasts_each_fault_of_the_first_disk`, and `tests/product/test_copy_order.py::test_damaged_store_without_a_mirror_is_frozen_and_replaces_no_backup`.
