# A restored member stayed `incomplete` beside a restored member without channels

Found by the `tools6` tester (a model). It breaks O7 and B5.

**Symptom.** It listed that online member as `unverified` for good, if it had reported first.

**Cause.** A member whose record has no state counted as stateless only with an intact store.

**Fix.** Any store counts, as it did without a record or in the other order of reports. A link that shows a lost state still has the name listed. A link that both restored stores lack [stays unknown](solved-on-neighbour-channel-after-restores.md), as between two members with channels.

**Test.** `tests/core/test_recovery_failover.py::test_restored_member_is_solved_beside_a_restored_member_without_a_state`
