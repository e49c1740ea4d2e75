# With a full or hung disk, a notifier announced no stop at a deadline

Found by the `hooks` tester (a model).

**Symptom.** Nobody was told to switch the radio off.

**Cause.** Only a confirming watcher got a reply without the store.

**Fix.** A notifier gets one too, with only the stops.

**Test.** `tests/product/test_watch_stops.py::test_notifier_announces_a_stop_without_a_disk`.
