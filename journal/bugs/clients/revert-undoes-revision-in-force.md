# `revert` saved a document that was no longer in force

Found by a model.

**Symptom.** A pending share committed during the request. `revert` then unbound the neighbour's constraint without confirmation, also with `?revision=`.

**Cause.** It read the revision in force once, before it waited for the coordinator.

**Fix.** The save checks that revision in the same step. The request then starts again from the new one, or gets 412 if it named the old one.

**Test.** `tests/product/test_outdated_local_state.py::test_revert_saves_no_document_that_left_force_during_the_request`
