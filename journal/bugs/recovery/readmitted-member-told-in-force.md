# After a readmission, the revoked agent was told that its key was only replaced

Found by a model.

**Symptom.** A member was revoked while its agent was down, and readmitted on a new machine. The old agent's `watch` got `unconfirmed`, and left the radio on a channel that a neighbour had taken.

**Cause.** 3ce51774 read only the name's latest revocation, which the readmission had made a replacement.

**Fix.** The refusal of a replaced key carries the epoch of the name's last removal. An agent whose store is from before that epoch takes it as a revocation.

**Cost.** A trailing field, which 0.5.0 ignores. An agent whose store is lost or has never loaded cannot tell the two apart, and assumes the revocation, which keeps its radios off a neighbour's channel.

**Test.** `tests/coordinator/test_refusal_reason.py::test_key_from_before_a_readmission_is_told_of_its_revocation`
