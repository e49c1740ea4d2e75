# Without a coordinator, the page said that nothing was violated on the air

Found by the `interfaces` tester (a model).

**Symptom.** A listed conflict became "violate no binding constraint or rule".

**Cause.** The page read the conflicts only if a confirmed result had some, and took a missing result for none.

**Fix.** Without a result it reads those of the last known epoch, and says so if it has none.

**Test.** `tests/product/test_page_radios.py::test_conflict_stays_listed_without_a_coordinator`.
