# With a hung disk, a revocation reached no hook

Found by the `hooks` tester (a model).

**Symptom.** The whole agent stopped answering.

**Cause.** The record of the revocation was synced on the event loop.

**Fix.** A thread syncs it.

**Test.** `tests/product/test_watch_stops.py::test_revocation_needs_no_sync`.
