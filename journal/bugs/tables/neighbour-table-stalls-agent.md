# A neighbour's table stalled an agent

Found by a model.

**Symptom.** An `allowed` constraint of 300,000 rows on a cell of 4,096 channels stopped the agent of that cell for about 30 s. So did 50,000 separations.

**Cause.** The audit scanned the table once for each channel, and encoded every constraint with the neighbour in one step.

**Fix.** The checker groups the rows by channel once, and defers constraints like rules. The search indexes large tables, and adds the costs of a long list by intervals.

**Test.** `tests/agent/test_limits.py::test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit[shared-allowed]`
