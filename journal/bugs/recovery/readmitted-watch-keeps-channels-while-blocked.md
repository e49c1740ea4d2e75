# `watch` kept the channels of a revocation that the agent had missed

Found by a model.

**Symptom.** After the readmission the document was blocked or lost. The command got `unconfirmed` with the old channel, which a neighbour used (C5).

**Cause.** The status did not tell a lost store from a removal.

**Fix.** It has `is_out_of_force`, and `watch` then withdraws the channels. A first attempt used `replay_bounds.removal_epoch`, which a lost store sets too.

**Test.** `tests/product/test_readmission.py::test_missed_revocation_withdraws_the_channels`
