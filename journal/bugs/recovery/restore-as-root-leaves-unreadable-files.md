# `restore` or `join` as root left files that the service could not read

Found by the `tools` tester (a model), by reading.

**Symptom.** The files belonged to root, with mode 600.

**Cause.** They were created as the calling user.

**Fix.** The commands give the files in the data directory to its owner.

**Test.** `tests/product/test_copy_order.py::test_restore_as_root_leaves_the_files_to_the_directorys_owner`.
