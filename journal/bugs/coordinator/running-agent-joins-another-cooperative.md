# A running agent took its store into another cooperative

Found by a model.

**Symptom.** After `leave`, a move of the directory and a `join` elsewhere, it put its old document in force there, and a namesake got a neighbour's consent.

**Cause.** a0417cfd loaded any new key of the same name.

**Fix.** A running agent loads a key only of its own cooperative, in the directory that it started in.

**Test.** `tests/product/test_replaced_directory.py::test_new_key_is_loaded_only_for_the_same_directory_and_cooperative`
