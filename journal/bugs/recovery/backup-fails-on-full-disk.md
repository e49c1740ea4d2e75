# `backup` could not read a stopped agent's full disk

Found by the `tools` tester (a model) as a lead, and shown by the `operations` tester (a model).

**Symptom.** It ended with "disk I/O error".

**Cause.** SQLite had no room for the index of the log.

**Fix.** On that error it reads in the exclusive mode, which needs no index.

**Test.** `tests/product/test_copy_order.py::test_stopped_agent_is_backed_up_without_room_for_the_index_of_its_log`.
