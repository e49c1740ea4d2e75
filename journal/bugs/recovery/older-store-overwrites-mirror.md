# An older store with the same revision overwrote its mirror

Found by the `tools` tester (a model).

**Symptom.** After a rollback of the first disk, past results and retunings were gone from both disks. `backup` did the same to a later backup.

**Cause.** Only revision numbers were compared.

**Fix.** The checksum counts commits, so a copy knows whether it has all of another's.

**Test.** `tests/product/test_copy_order.py::test_store_that_lacks_only_results_is_restored` and `test_backup_with_later_results_is_kept`.
