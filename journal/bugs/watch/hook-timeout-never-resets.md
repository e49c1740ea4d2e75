# A hook's timeout doubled without bound, and delayed other cells

Found by the design review of 0.7.0 (a model) and the `radios` tester (a model).

**Symptom.** A stop at a deadline waited for 32 times `--exec-timeout`.

**Cause.** A success did not reset the count, and a cell with a count never counted as waiting.

**Fix.** A success resets it. The agent says which cells and stops wait, and a hook that delays a stop is killed early.

**Test.** `tests/product/test_watch_processes.py::test_success_resets_the_timeout` and `tests/hooks/test_scheduler.py`.
