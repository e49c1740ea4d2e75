# `watch --per-cell --count 1` never reached the 17th cell

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** Each start told the hook the first 16 cells, and exited. The `gate` tester (a model) found that without `--per-cell` it exited after an epoch's stops, before its starts.

**Cause.** A run has only as many groups as there are free hooks, and each run was counted.

**Fix.** A run counts only if no cell waits for a slot.

**Test.** `tests/product/test_watch_instructions.py::test_one_delivery_has_every_cell_although_the_hooks_are_fewer` and `test_one_delivery_has_the_stops_and_the_starts`.
