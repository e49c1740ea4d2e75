# A `join` that ended at its first output could not be repeated

Found by the `operations` tester (a model).

**Symptom.** The token counted as used, and the agent made up another recovery key.

**Cause.** The pending key was deleted before the recovery key was written and printed.

**Fix.** It is deleted last.

**Test.** `tests/product/test_copy_order.py::test_join_that_ends_at_its_first_output_is_repeated_with_the_same_recovery_key`.
