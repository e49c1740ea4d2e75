# With `--per-cell`, a radio that hung in the first event blocked every other cell

Found by the `radios` tester (a model).

**Symptom.** No stop was delivered while that event was retried.

**Cause.** The first event had all cells, and was no run.

**Fix.** The first start is a run, with one hook for each cell.

**Test.** `tests/product/test_watch_stops.py::test_radio_that_hangs_delays_no_stop_until_its_timeout`.
