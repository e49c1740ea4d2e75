# A damaged `identity.pem` was copied into the mirror

Found by the `tools` tester (a model).

**Symptom.** Within 30 s of the damage, the mirror restored nothing.

**Cause.** Each refresh copied the credential files unchecked.

**Fix.** `select_credentials` takes a file only if it is intact and no older than the copy. The agent repairs the data directory from the mirror, and `restore` lets the directory's files stand in for damaged ones in a mirror of 0.7.0.

**Test.** `tests/product/test_disk_damage.py::test_mirror_outlasts_each_fault_of_the_first_disk`.
