# A patched distance of `±6` kept the saved direction

Found by a model.

**Symptom.** The offset stayed one-sided.

**Cause.** The parser gave `either` both for `±` and for no sign, and the patch dropped it.

**Fix.** A distance without a sign gives no direction.

**Test.** `tests/model/test_misread_tables.py::test_plus_minus_sign_in_a_patch_replaces_the_saved_direction`
