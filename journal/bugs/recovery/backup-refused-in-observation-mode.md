# `backup` called a store with an observed conflict damaged

Found by the `operations` tester (a model).

**Symptom.** Each backup after the first failed while an own conflict lasted.

**Cause.** The check of the rows evaluated the document without the observation.

**Fix.** It applies the observation, and is needed only for a store without a checksum.

**Test.** `tests/product/test_copy_order.py::test_backup_is_repeated_beside_an_observed_conflict`.
