# A new cooperative adopted the registry of another

Found by a model.

**Symptom.** After a new `init` on the same etcd cluster, the leader listed the old cooperative's members, and overwrote its record of the authority.

**Cause.** `RotationRecord` took any row whose number was not above its own for an old copy of this registry.

**Fix.** It compares the cooperative id in that row, which a rotation keeps. A replica that finds another stops before it commits. `restore` still replaces such a registry.
A registry that no leader of 0.5.0 or later has written lacks the row, and cannot be checked.

The compatibility tests give their fixtures a new authority, so they now delete that row, as they do the id in each store.

**Test.** `tests/coordinator/test_registry_identity.py`, and `scripts/reproductions/history/new-cooperative-adopts-old-registry.py`
