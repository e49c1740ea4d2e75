# An agent with a replaced key never learned of a later revocation

Found by a model.

**Symptom.** Its `watch` stayed `unconfirmed` with its channels, while a neighbour took one of them (C2).

**Cause.** The first refusal ended the connection for good.

**Fix.** A host without another usable key presents the replaced one every 5 s, and a shared host reads the revocations that it receives. Neither uses a session that a registry opens after losing the replacement. That costs one handshake every 5 s while such an agent runs.

**Test.** `tests/coordinator/test_refusal_reason.py::test_replaced_key_is_told_of_a_later_revocation`
