# Idle refreshes of co-hosted operators made a save fail on a slow mirror disk

Found by the `tools` tester (a model) as a lead, and shown by the `operations` tester (a model).

**Symptom.** With 48 operators and 0.25 s for each fsync, a save got 503.

**Cause.** Each refresh wrote a new manifest, and the save waited behind all of them.

**Fix.** A refresh without a change only reads.

**Test.** `tests/product/test_copy_order.py::test_refresh_without_a_change_writes_nothing`.
