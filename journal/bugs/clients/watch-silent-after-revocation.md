# `watch` was silent after a revocation

Found by a model.

**Symptom.** The radios' last event was `is_enforced: true`, on a channel that a neighbour had taken since.

**Cause.** The client retried every 503, also the permanent ones.

**Fix.** `watch` reads the cause from the status, prints it, and runs the command: `revoked` without channels, or
`unconfirmed` with the previous ones after a lost store. A replaced key had the same rejection as a removal, and would
have switched off the radios of an operator that stays in force. A replica therefore gives another reason if its
directory still has the operator. After a readmission, nothing from before the removal is replayed. `watch_assignments`
raises after a removal.

**Cost.** A replica of 0.5.0, or one that has had no leader since its start, reports a replaced key as a removal.

**Test.** In `tests/product/test_watch.py`: `test_leave_withdraws_the_channels`,
`test_replaced_key_and_lost_store_switch_no_radio_off`, `test_readmission_replays_nothing_from_before_the_revocation`.

An agent that cannot store a retuning was as silent, and now causes an `unconfirmed` run:
`test_retuning_that_the_agent_cannot_store_ends_enforcement`.
