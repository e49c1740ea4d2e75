# An `unconfirmed` run ended a catch-up on outdated channels

Found by a model.

**Symptom.** After a failed replay and without a coordinator, a run with `is_latest` true retuned a cell to a
neighbour's channel.

**Cause.** The run took its channels from the state file, although the agent had later ones, and always set `is_latest`.

**Fix.** The failed run is repeated as a replay. The `unconfirmed` run then has the agent's `last_known`, and no earlier
epoch follows it. If a lost store interrupts a catch-up, `is_latest` stays false.

**Cost.** The changes between the last run and `last_known` are merged into one run.

**Test.** In `tests/product/test_watch.py`: `test_unconfirmed_run_has_the_last_known_channels`,
`test_catch_up_that_a_lost_store_interrupts_is_not_latest`.
