# `watch` missed every change after a start without room for `endpoints.json`

Found by a model.

**Symptom.** The agent restarted while no file could be created. It ran, but `watch --exec` waited for it for ever, and the radio stayed on a channel that a neighbour then took.

**Cause.** The failed write was never repeated, and the old file named a process that had ended.

**Fix.** The write is repeated every 2 s.

**Test.** `tests/agent/test_host_files.py::test_endpoints_are_written_once_the_disk_has_room`
