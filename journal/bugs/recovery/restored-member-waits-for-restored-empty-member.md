# A restored member stays `incomplete` beside a restored member without channels (open)

Found by a model. It breaks O7 and B5.

**Symptom.** It lists that online member as `unverified` until that has channels or is revoked.

**Cause.** Restore `a`, `b` and the registry from backups in which `b` has no channels. In one execution nothing happened after the backups. In the other, `b` took channel 1
and `a` accepted to avoid it. Every disk is the same in both. In the second, the radios of `b` are still on channel 1, so P12 forbids `a` to be `solved` there.

**Failed attempt.** 96ccc8c6 counted any store without a state as stateless. That made `a` `solved` in the second execution, and was undone.
Trusting the store that `restore` replaces, if it equals the backup, was rejected on reading: in the second execution it can be a snapshot that is as old as the backup.

**Test.** `tests/core/test_recovery_failover.py::test_restored_member_is_solved_beside_a_restored_member_without_a_state`, an expected failure.
