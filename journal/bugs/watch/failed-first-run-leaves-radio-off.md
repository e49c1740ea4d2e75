# After a failed first run, a radio stayed off while a neighbour was offline

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** The hook had switched it off, and its retry waited for a report.

**Cause.** The first run needs no report for a cell on its target, and the retry did.

**Fix.** The retry has the conditions of the first run.

**Test.** `tests/product/test_watch_instructions.py::test_failed_first_run_is_repeated_without_the_report_of_an_offline_neighbour`.
