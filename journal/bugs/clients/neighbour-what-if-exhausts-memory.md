# A neighbour's what-if exhausted an agent's memory

Found by a model.

**Symptom.** A refuted what-if over two cells stalled an agent that also had eight microphones for over 20 s, with repeated `MemoryError`.

**Cause.** Its audit encoded the whole document: see [intermodulation-audit-hang](../search/intermodulation-audit-hang.md).

**Fix.** The deferred entries of the checker.

**Test.** `tests/agent/test_limits.py::test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit[two-transmitters]`
