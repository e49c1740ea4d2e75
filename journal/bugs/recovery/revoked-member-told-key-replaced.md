# A replica confused a revocation with a replaced key

Found by a model.

**Symptom.** A cut-off follower told a revoked member that its key was replaced, so `watch` kept its radios on a channel that a neighbour had taken. A replica without a leader made the opposite error, and `watch` withdrew channels in force.

**Cause.** The reason came from the directory, which is stale or empty without a leader.

**Fix.** It comes from the revocation itself: its removal record, or else the parity of its generation.

**Test.** `tests/coordinator/test_refusal_reason.py`
