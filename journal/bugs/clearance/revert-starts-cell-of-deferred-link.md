# An unconfirmed revert started a cell whose deferred link was refuted

Found by the `core` tester (a model).

**Symptom.** `POST /revert` got 200, and the new cell was cleared for its neighbour's channel.

**Cause.** The guard looked only at the held entries of a variant, and a deferred link has none.

**Fix.** It also looks at the deferred entries that the revert removes, and asks clearance which cells have never been on the air.

**Test.** `tests/clearance/test_cell_state.py::test_revert_asks_before_it_starts_a_cell_whose_deferred_link_is_refuted`.
