# `restore` wrote into the parent of several operators' directories

Found by a model.

**Symptom.** It needed no `--force`. The next start hosted only that copy, and hid the newer store and the other operators.

**Cause.** A directory with credentials hides its subdirectories, and nothing checked for them.

**Fix.** `restore` and `join` refuse such a directory.

**Test.** `tests/product/test_replaced_directory.py::test_restore_refuses_the_parent_of_operators_directories`
