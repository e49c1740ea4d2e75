# After a revocation, one broken radio kept the others on the air

Found by the `radios` tester (a model).

**Symptom.** The one `revoked` event was repeated whole, and failed each time.

**Cause.** Only runs were split by cell.

**Fix.** The stops are runs, with the same splitting and retries.

**Test.** `tests/product/test_watch_instructions.py::test_broken_radio_keeps_no_other_on_the_air_after_a_revocation`.
