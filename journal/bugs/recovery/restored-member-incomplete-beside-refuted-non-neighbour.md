# A restored member stayed `incomplete` beside a member whose only revision is refuted

Found by a model.

**Symptom.** After a restore of its store and the registry, it listed that online member as `unverified` for good, although neither names the other.

**Cause.** Only a member without a record counted as stateless, and a refutation creates a record.

**Fix.** A record without a state counts too, if no link has shown a state and the reporting store is [neither empty nor restored](restored-member-waits-for-restored-empty-member.md). As for a member without a record, an old disk that bypassed `restore` looks the same.

**Test.** `tests/core/test_recovery_failover.py::test_restored_member_is_solved_beside_a_member_whose_only_revision_is_refuted`
