# A name that had not joined blocked a recovery

Found by a model.

**Symptom.** After a lost disk, a document that named such an operator stayed blocked on an offline neighbour.

**Cause.** The lost ends were guessed once, possibly before the directory had reported the name as absent.

**Fix.** The guess is repeated when the set of absent names changes.

**Test.** `tests/core/test_recovery_guess.py`
