# An `unconfirmed` event repeated channels that a cell may have left

Found by the list of known bugs of 0.7.0.

**Symptom.** A hook that applies `transmit` put the radio back.

**Cause.** The event repeated the record of `watch`.

**Fix.** A report takes its channels from a reply that the agent has just given, or from the last reply of a local agent that has stopped since. Otherwise it has none.

**Test.** `tests/hooks/test_scheduler.py::test_stale_event_without_an_agent_names_no_channel`.
