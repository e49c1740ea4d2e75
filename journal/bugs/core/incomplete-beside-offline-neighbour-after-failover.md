# After a failover, a restarted member is `incomplete` until an offline neighbour returns (open)

A documented limit of 0.5.0 (L5).

**Symptom.** `b` is offline. `a` restarts, and the leader changes. Nothing is lost, but `a` lists `b` as `unverified` ten simulated minutes after a nightly run. Without the change of leader, it is `solved`.

**Cause.** The rule for [silent rollbacks](../../decisions/silent-rollbacks.md): a restart of both looks like a rollback of both to before a move of `b`.

**Fix.** None. A timeout or a shutdown marker is unsound, as [for a non-member](incomplete-for-ever-after-restart.md).

**Test.** Expected failure: `tests/core/test_failover_completeness.py::test_restarted_member_is_solved_beside_an_offline_neighbour[True]`
