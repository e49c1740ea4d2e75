# A restored member stayed `incomplete` beside a dedicated relay

Found by a model. It breaks O7 and B5.

**Symptom.** After a restore of its store and the registry, it listed the relay as `unverified` for good.

**Cause.** Such a store lists every member until that has reported, and a relay has no store to report.

**Fix.** A relay says what it is when it registers, and counts as a member that reported an empty store. One of 0.5.0 is known by the published list of relays.

**Test.** `tests/coordinator/test_restored_member.py::test_restored_member_is_solved_beside_a_dedicated_relay`
