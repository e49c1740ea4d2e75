# Every audit encoded the whole document

Found by a model.

**Symptom.** Beside an unrelated `intermodulation` rule over 32 cells, a contradiction of two cells had no verdict in 600 s. The agent stalled for up to 152 s and took 6.6 GiB.

**Cause.** `StepChecker` encoded every cell and rule when it was created, and kept the clauses as Python lists.

**Fix.** The checker encodes cells on first use, and entries whole only up to 250,000 clauses. It checks each model against the others, and adds the nogoods that the model violates
(`checkers/step_entry.py`, which shares no code with the search). A claim fails only with a model of every entry. A call of `continue_step` has a budget of work, and a full formula is split as in the solver.

**Cost.** Above that size a step takes several models, and an explanation can list an entry that the proof does not need.

**Test.** `tests/agent/test_limits.py::test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit[three-transmitters]`, `tests/audit/test_deferred_entries.py`
