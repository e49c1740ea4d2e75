# A cut-off agent listed no binding constraint, and exited with 0

Found by a model.

**Symptom.** `get neighbour-constraints` printed an empty table, although a constraint had bound while the agent was down.

**Cause.** The command ignored a failed read of the latest epoch.

**Fix.** Each listing that an epoch can change exits with 4 unless that read succeeds, as `get` does. Without a coordinator, it waits 10 s instead of 2.

**Test.** `tests/product/test_outdated_local_state.py::test_listing_without_a_coordinator_is_unconfirmed`
