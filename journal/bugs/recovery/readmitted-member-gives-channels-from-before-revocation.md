# A readmitted agent gave the channels from before its revocation

Found by a model.

**Symptom.** If its first session ended before any update, `export` gave them as `unconfirmed` (C2).

**Cause.** The marker of the revocation was deleted when a session opened.

**Fix.** It is deleted once a read has completed and the store is synced. The model's script waited for that deletion as a sign of the session, so the repository's copy reads the status instead.

**Test.** `tests/product/test_readmission.py::test_session_without_an_update_does_not_return_the_revoked_channels`
