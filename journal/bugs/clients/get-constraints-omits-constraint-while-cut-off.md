# `get constraints` gave an outdated list of the neighbours' constraints as current

Found by a model.

**Symptom.** A cut-off agent omitted a binding constraint, and exited with 0.

**Cause.** Only `get neighbour-constraints` confirmed the latest epoch.

**Fix.** Both do.

**Test.** `tests/product/test_outdated_local_state.py::test_listing_without_a_coordinator_is_unconfirmed`
