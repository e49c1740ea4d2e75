# A running agent refused its new key after a slow dial

Found by a model.

**Symptom.** `join` wrote a new key while the agent dialled with the old one. The agent then said `revoked` until its restart (O5).

**Cause.** The old key's refusal arrived after the new key was loaded, and was taken for its own. [The repeated dial of a replaced key](../recovery/revoked-after-key-replacement-stays-unconfirmed.md) made that likelier.

**Fix.** Loading a new key cancels the dial.

**Test.** `tests/coordinator/test_refusal_reason.py::test_new_key_does_not_inherit_the_refusal_of_a_dial_in_progress`
