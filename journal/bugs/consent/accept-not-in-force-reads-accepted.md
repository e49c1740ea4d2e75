# An acceptance behind a refuted revision gave no notice

**Found by** a model. `accept` exited silently, and the constraint did not bind.

**Cause.** Only withdrawals and locks were compared with the revision in force.

**Fix.** `status` lists each acceptance that is not in force, and `accept` prints that behind another pending revision. The listing has
[the terms that bind](../clients/listing-hides-binding-terms.md). The API's `consent` gains no value, which a client of 0.5.0 could not decode.

**Test.** `tests/product/test_write_guards.py::test_acceptance_behind_a_refuted_revision_is_reported`.
