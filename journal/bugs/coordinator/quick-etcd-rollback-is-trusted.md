# A quick rollback of etcd passed for a failover

Found by the `history` tester (a model).

**Symptom.** etcd returned to a snapshot within 3 s while the leader died. A standby led without a cold start. A member read an earlier epoch as the latest, and was cleared onto the channel of an offline neighbour.

**Cause.** A replica inferred from a short outage that nothing had been rolled back, but etcd restarts in 1 to 2 s.

**Fix.** Continuity needs [a proof](../../decisions/proved-continuity.md) that half of etcd's processes have kept running.

**Test.** `tests/coordinator/test_continuity.py`. Its cases with two and three restarted members fail on 0.7.0.
