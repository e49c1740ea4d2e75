# A revoked name stayed `unverified` behind a refuted withdrawal

**Found by** `chanmesh simulate --seeds 12300001148 --losses`. It was not repeated on real processes.

**Symptom.** The revision in force deferred a name, and a refuted revision removed the constraint on it. After that name was revoked, the result still listed it (P6).

**Cause.** The repair that ends the deferral counted as sharing a withdrawn cell. Any event between its vote and the commit, such as a read, made the agent leave it, and wait for the repair's backoff.

**Fix.** A repair is not left for a name without a state. Its vote skips that name, and the leader checks that. It is still left if the name gains a state.

**Failed attempt.** Keeping such a name deferred ended the repeats, but listed it for as long as the revision stayed refuted.

**Test.** `test_read_does_not_end_the_repair_that_unlists_a_revoked_member_behind_a_refuted_withdrawal`
