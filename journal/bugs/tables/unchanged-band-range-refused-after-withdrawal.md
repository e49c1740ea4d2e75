# A band's edges were refused after its withdrawal

Found by the `clients` tester (a model).

**Symptom.** An unchanged table no longer applied.

**Cause.** An edge had to be within the new plan's largest step of a saved channel.

**Fix.** The step is taken from the saved channels that were withdrawn.

**Test.** `test_range_by_its_edges_applies_after_its_band_is_withdrawn` in `tests/model/test_shared_grammars.py`.
