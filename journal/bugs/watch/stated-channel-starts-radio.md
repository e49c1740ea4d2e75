# A stated channel of a cell that was off reached `transmit`

Found by the simulator, with the seed 48002354 and `--radios --faults --withdrawals`.

**Symptom.** After a wrong statement, a hook that applies `transmit` started the radio on a channel that was never cleared.

**Cause.** Such a channel was left out only if the hook had been told another one before.

**Fix.** It is left out unless the hook has been told that channel.

**Test.** `tests/product/test_watch_instructions.py::test_stated_channel_of_a_cell_that_was_off_is_not_transmitted_outside_a_run`.
