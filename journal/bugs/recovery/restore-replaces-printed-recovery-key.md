# `restore` silently replaced the recovery key that `join` had printed

Found by the `tools` tester (a model) as a lead, and shown by the `operations` tester (a model).

**Symptom.** The key that the operator kept opened no mirror.

**Cause.** The change was only logged.

**Fix.** The command says so, and prints the key in use.

**Test.** `tests/product/test_copy_order.py::test_restore_announces_another_recovery_key`.
