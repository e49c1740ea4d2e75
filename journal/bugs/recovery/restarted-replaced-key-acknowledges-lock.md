# A restarted agent with a replaced key confirms a lock

Found by a model. **Open.** No fix was tried.

**Symptom.** The agent restarts while no coordinator answers. `set --locked` exits with 0, and the agent with the new key then moves the cell (A10).

**Cause.** The refusal of a replaced key is held only in memory. A marker file, as for a revocation, would keep it.

**Test.** `tests/coordinator/test_replaced_key_lock.py::test_restarted_agent_with_a_replaced_key_confirms_no_lock` is expected to fail.
`scripts/reproductions/history/restarted-replaced-key-acknowledges-lock.py` shows it on real processes.
