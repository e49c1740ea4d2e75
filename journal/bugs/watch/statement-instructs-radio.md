# In the observation mode, `confirm` and `set --current` made the hook retune the radio

Found by the design review of 0.7.0 (a model) and the `radios` tester (a model).

**Symptom.** The hook got the stated channel in `changes`, without a run, also if a neighbour was on it.

**Cause.** `watch` gave the hook each difference between its record and the agent's status.

**Fix.** Only a run has `changes`. A stated channel that was not cleared is also left out of `transmit`, if the hook was told another.

**Test.** `tests/product/test_watch_instructions.py::test_statement_in_the_observation_mode_instructs_no_radio`.
