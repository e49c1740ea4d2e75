# Two seeds that left a channel unprotected

Found by the simulator at 8099c75, and traced by a model.

## Fault seed 14400001999: a false report (fixed)

**Symptom.** In epoch 12, `opb2` takes a channel that conflicts with one that `opd4` held in epoch 10.

**Cause.** The product is right: epoch 11 revokes `opd4`, which ends its protection. The revocation was requested at 32.522 s, while the transaction of epoch 10 was running,
and the agent started again at 32.531 s. The recorder forgot a pending revocation at that start, so the checker saw none after the commit at 32.541 s. The full disk only delayed the readmission.

**Fix.** A revocation whose agent has started again counts in the epoch that takes the member out of force, if the same leader decides that epoch. It excuses no other.

**Test.** `tests/simulator/test_recovery_checkers.py::test_revocation_counts_in_its_epoch_although_the_agent_has_started_again`, and the seed in the next test.

## Loss seed 14300000898: a silent rollback (open)

**Symptom.** `opb20` moves onto the channel of the offline `opa2`. It lists `opa2` as unverified, and is `incomplete`.

**Cause.** `opa2` joins in epoch 1 and goes offline. The registry silently returns to a snapshot from before that, and `opb20` joins and then moves for another newcomer.
The two never had a link, and no running process has heard of `opa2`'s channel. The later losses of the seed play no part. It is a variant of the bug that
`test_old_registry_commits_no_cell_onto_the_channel_of_an_offline_member` shows.

**No fix is possible** within the other promises. In one execution m has never joined, and the leader restarts. In the other m has joined and stopped, and the registry returns to a snapshot.
The leader and n have the same state in both. P6 requires n's change to commit in the first, so pinning a cell that is shared with a listed name would block it for good.
The checker is unchanged, and still reports this seed.

**Test.** `tests/core/test_lost_histories.py::test_old_registry_commits_no_cell_onto_the_channel_of_a_member_that_it_lacks` runs both executions. The second is an expected failure.
