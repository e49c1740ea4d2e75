# Unconfirmed channels had a later epoch's number

Found by a model.

**Symptom.** While an fsync stalled, `get` and `export` gave epoch 3 with the channels of epoch 2.

**Cause.** The status took `last_known` from the last commit, and `epoch` from memory.

**Fix.** `AgentRunner.get_durable_state` returns the state with its epoch. The status's `solved_revision` and `retuned`,
and `/retunings`, go back to that epoch too, because they also gave channels that were not on disk.

**Cost.** None.

**Test.** In `tests/product/test_watch.py`: `test_unconfirmed_channels_have_their_own_epoch_while_the_disk_stalls`.
