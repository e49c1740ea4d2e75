# A vote beside offline neighbours exceeded the frame limit

Found by a model.

**Symptom.** One new cell beside eight offline neighbours with 3.2 MiB each stayed `pending`, and the agent lost its coordinator.

**Cause.** A vote carries the sealed end of every changed link to an offline neighbour.

**Fix.** [Fragments](refutation-exceeds-control-frame.md).

**Test.** `tests/coordinator/test_large_messages.py::test_message_above_the_frame_limit_reaches_the_leader[vote]`
