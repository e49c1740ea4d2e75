# A neighbour's dry run froze an agent

Found by a model.

**Symptom.** A what-if that moved one of ten separated cells of 4,096 channels stopped their agent for 20 s, and its core then failed with `MemoryError`.

**Cause.** The solver encoded every rule in one step: see [solver-encoding-hang](../search/solver-encoding-hang.md).

**Fix.** The lazy solver. That alone left a step of 11 s in the audit, whose counting certificate had one atom for each channel and unit. It now has one for each cell and unit.

**Test.** `tests/agent/test_limits.py::test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit[separation-of-long-lists]`
