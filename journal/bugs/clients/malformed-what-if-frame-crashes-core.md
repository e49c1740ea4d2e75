# A what-if frame without an initiator crashed the receiver's core

Found by a model.

**Symptom.** Each such frame raised `ValueError`, and the agent restarted from its store with a growing backoff.

**Cause.** The what-if's budget is charged to its first initiator, and the decoder allowed none.

**Fix.** A what-if without exactly one initiator fails to decode, and is dropped like any malformed message. The test also sends every other kind of attempt with impossible initiators.

**Test.** `tests/core/test_malformed_attempts.py`
