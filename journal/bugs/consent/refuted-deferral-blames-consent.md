# A refuted deferred constraint was reported as waiting for consent

Found by a model.

**Symptom.** `status` and `get` said that the neighbour had not consented, although it had (C9).

**Cause.** The document in force lacks such an entry, and a missing entry counted as `waiting`.

**Fix.** It counts as `refuted`.

**Test.** `tests/product/test_consent.py::test_refuted_deferred_constraint_does_not_blame_the_consent`
