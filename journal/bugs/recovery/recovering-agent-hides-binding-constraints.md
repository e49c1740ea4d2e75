# A recovering agent listed no constraints

**Found by** a model. While a replacement waited, the listing was empty, and `unshare --keep-constraints` kept nothing.

**Cause.** An unknown end was taken for one without constraints.

**Fix.** A copy also has the sender's declaration, which the listing uses. The command names the unverified neighbours, and [the guard](restored-links-skip-unbind-guard.md) refuses a withdrawal towards them.

**Test.** `tests/product/test_restored_consent.py::test_waiting_replacement_lists_and_keeps_the_constraint_of_an_online_neighbour`.
