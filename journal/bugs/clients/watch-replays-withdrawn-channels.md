# A catch-up replayed the channels of an operator that had none in force

Found by a model, as a lead.

**Symptom.** `watch` was stopped during a `leave` and a readmission whose document was refuted. It then replayed a
channel that a neighbour had taken, before the `revoked` run.

**Cause.** Only a removal that `watch` had seen ended the replay of the history.

**Fix.** No channels are replayed while the agent has none in force. Once it has regained some, the history is replayed
as in any catch-up, which ends on them.

**Cost.** Those replays are skipped.

**Test.** In `tests/product/test_watch.py`: `test_readmitted_operator_without_channels_gets_no_replay`.

**Second fix.** That catch-up replayed channels from before the removal, even one that a neighbour had taken. The agent now stores the removal's epoch
(`replay_bounds` in its status), and `watch` neither replays an earlier result nor repeats its failed run. Missed epochs after which the store's state is not in force
count as a removal, and so does any gap in a history of 0.5.0. Tests: `test_readmission_with_channels_replays_nothing_from_before_an_unseen_removal`,
`test_failed_run_is_not_repeated_after_an_unseen_removal`.
