# After a restore, a new key made a revoked member's dropped cells block a neighbour

**Found by** a model. The neighbour's change was `blocked` with every agent connected.

**Cause.** A removal that no epoch had announced dropped links only while it was current, and the new key ended it.

**Fix.** A link from before the removal's epoch is dropped after a readmission too. A new key no longer advances a known removal
epoch, which would drop the links of a lost readmission. A recovery instead refuses the state that a revoked key committed.

**Cost.** The neighbour lists the member as `unverified` until that has channels. If only copies of 0.5.0 know the removal, its
epoch is unknown, and [a link from after the backup](readmission-after-undated-removal.md) stays until the member has a document or `revoke` is repeated.

**Test.** `tests/coordinator/test_repeated_recovery.py::test_readmission_after_a_restore_revives_no_dropped_link`.
