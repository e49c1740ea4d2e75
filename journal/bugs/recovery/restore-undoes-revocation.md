# A restore put a revoked member's channels back in force

**Found by** a model. The member had joined again and not yet started. After the restore, it and its
neighbour had one channel.

**Cause.** A revocation was one number, so the readmission overwrote the removal.

**Fix.** Its record keeps the removal's epoch through later key replacements. A recovery neither keeps nor copies a state from
before that epoch. `cooperative restore` also keeps the later members and revocations of the registry that it replaces.

**Test.** `tests/coordinator/test_lost_membership.py::test_restore_returns_no_channels_that_a_revocation_dropped`.
