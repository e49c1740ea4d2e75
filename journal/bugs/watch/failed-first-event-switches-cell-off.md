# After a failed first event, the hook was told to switch off a waiting cell

Found by the `radios` tester (a model).

**Symptom.** The radio went off outside its window, and the agent still had it on the air.

**Cause.** `watch` undid the attempted channel of a cell that no successful event had given.

**Fix.** The first start is a run of the agent, and `watch` undoes nothing.

**Test.** `tests/product/test_watch_instructions.py::test_failed_first_event_switches_no_waiting_cell_off`.
