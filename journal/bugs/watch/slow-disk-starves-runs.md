# While each fsync took over 2 s, the hook got no run

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** The agent issued the same run again and again.

**Cause.** A reply that waited for 2 s was always replaced by one without the store.

**Fix.** It is replaced only for a stop.

**Test.** `tests/product/test_watch_stops.py::test_run_waits_for_a_slow_disk`.
