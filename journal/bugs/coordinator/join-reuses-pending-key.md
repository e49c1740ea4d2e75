# A key replacement reused the key of a refused join

Found by a model.

**Symptom.** After a refused `join`, a theft of the directory and a revocation, `invite --replace` and `join` certified a key that was in the stolen copy.

**Cause.** `pending-key.pem` stayed, and was used for any later token.

**Fix.** The file's name has a hash of its token, and a completed `join` deletes all such files. The unnamed key of 0.5.0 is sent only after the token was refused for a new one.

**Test.** `tests/coordinator/test_interrupted_join.py::test_replacement_does_not_reuse_the_key_of_a_refused_join`
