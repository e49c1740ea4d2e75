# A notice that failed for one cell blocked every later one

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** A stop was never announced.

**Cause.** The first due cell was always taken, and all cells had one backoff.

**Fix.** Notices are selected and retried as the groups of a run are.

**Test.** `tests/product/test_watch_instructions.py::test_notice_that_fails_delays_no_other`.
