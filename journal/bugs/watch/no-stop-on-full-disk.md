# With a full or hung disk, a deadline switched no cell off

Found by the `history` tester (a model).

**Symptom.** The agent knew that the cell must stop, and the hook got nothing.

**Cause.** A stop reached the hook only in a run on disk. A failed write of the state file also ended `watch`, and each restart of the core reset the 30 s after which the own clock replaces the leader.

**Fix.** The agent issues such stops without the store, and repeats them once it can record them. `watch` writes its file in a thread, and a new core keeps that timer.

**Test.** `tests/product/test_watch_stops.py::test_stop_needs_no_disk_and_is_recorded_later` and `test_stop_needs_no_state_file`.
