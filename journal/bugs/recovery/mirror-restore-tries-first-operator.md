# `restore` tried the store's key only on the first name in a mirror directory

Found by the `tools` tester (a model) as a lead, and shown by the `operations` tester (a model).

**Symptom.** It said that there was no mirror of another operator.

**Cause.** A store's key passes for any name.

**Fix.** It takes the directory's own operator.

**Test.** `tests/product/test_copy_order.py::test_restore_takes_the_directorys_operator_among_several`.
