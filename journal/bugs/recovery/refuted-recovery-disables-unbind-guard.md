# A refuted replacement disabled the consent guard

Found by a model.

**Symptom.** While the document that replaced a lost disk was refuted, an unconfirmed write unbound a neighbour's constraint.

**Cause.** The guard took the unverified peers from the result, which lists none for a refutation without channels.

**Fix.** Without channels, it takes them from the links. Such a withdrawal now needs confirmation.

**Test.** `tests/product/test_refuted_replacement.py`
