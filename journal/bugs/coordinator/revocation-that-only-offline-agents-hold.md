# A revocation that only offline agents hold is not enforced

Found by a model, in a caveat of the docs.

**Symptom.** Against O12, after the loss of every replica's disk a revoked key gets a session, until an agent that knows of the revocation connects.

**Cause.** No running process has the revocation.

**Fix.** None: it is open. With and without the revocation, the running processes have the same state, and O7 requires that a valid certificate reconnects.

**Test.** `tests/coordinator/test_lost_policy.py::test_revoked_key_gets_no_session_after_a_loss`
