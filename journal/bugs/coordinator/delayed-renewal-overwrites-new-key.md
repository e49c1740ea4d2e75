# A delayed renewal overwrote the key that `join` had written

Found by a model.

**Symptom.** The member was locked out until another invitation (O11).

**Cause.** The agent wrote its key from memory with the renewed certificate.

**Fix.** It first checks that the file still has that key. No lock covers the moment between the check and the write.

**Test.** `tests/product/test_replaced_directory.py::test_renewal_does_not_overwrite_the_key_of_a_new_enrolment`
