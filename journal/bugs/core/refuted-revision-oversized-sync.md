# One large `Sync` disconnected all co-hosted operators

Found by a model.

**Symptom.** An operator without neighbours read 503, because another in its process had a large refuted revision.

**Cause.** That of [the large refutation](refutation-exceeds-control-frame.md). The failed send closed the shared connection.

**Fix.** Fragments. A message that still cannot be sent, as to a replica of 0.5.0, is dropped with an error in the log, and the connection stays.

**Test.** `tests/coordinator/test_large_messages.py::test_message_that_an_old_replica_cannot_take_spares_co_hosted_operators`
