# `watch` could hang after killing a hook

Found by the design review of 0.7.0 (a model).

**Symptom.** With an event over 64 KiB and a surviving child, the wait for the hook never ended.

**Cause.** The wait included the pipe of the standard input.

**Fix.** The event is a file in memory, and no child survives.

**Test.** `tests/product/test_watch_processes.py::test_large_event_that_a_killed_hook_has_not_read_blocks_nothing`.
