# A change of ten cells passed the memory check and exhausted the memory

Found by a model.

**Symptom.** Ten separated cells of 4,096 channels put the agent into a loop of `MemoryError`, which neither `revert` nor a restart ended.

**Cause.** The solver encoded every rule in one step: see [solver-encoding-hang](../search/solver-encoding-hang.md). The memory estimate had nothing for a solver.

**Fix.** The lazy solver. The estimate now includes up to 192 MiB for a solver, and 3,000 bytes for a rule in place of 800: an agent with 200,000 rules peaked at 713 MiB.

**Cost.** An agent with little memory refuses some documents that it could have solved without a solver.

**Test.** `tests/agent/test_limits.py::test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit[separation-of-long-lists]`
