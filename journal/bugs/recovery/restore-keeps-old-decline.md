# A backup's refusal unbound a later acceptance

**Found by** a model. After `restore` and `apply`, a constraint that had been accepted since the backup was unbound.

**Cause.** The replacement kept the backup's `declined`, which then counted as the file's.

**Fix.** The agent records which decisions came from the old store, and a returned acceptance overrides those. `apply` leaves both omitted sections to the agent.

**Test.** `tests/core/test_lost_entries.py::test_refusal_of_a_backup_yields_to_the_returned_acceptance`.
