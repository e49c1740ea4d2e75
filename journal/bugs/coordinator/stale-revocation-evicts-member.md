# After the lost-registry runbook, an outdated revocation evicted a valid member

**Found by** a model. The neighbour took its channel, and it returned as `unsatisfiable` without any.

**Cause.** As in [stale-revocation-drops-live-member](stale-revocation-drops-live-member.md).

**Fix.** The same.

**Test.** `tests/coordinator/test_lost_membership.py::test_outdated_revocation_takes_no_member_out_of_force`.
