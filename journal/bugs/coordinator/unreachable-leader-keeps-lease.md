# A leader that nobody could reach kept its lease

Found by a model.

**Symptom.** With its public address blocked and etcd reachable, no other replica led within 90 s.

**Cause.** The lease depended only on the leader's event loop.

**Fix.** A replica that has had no leader for 5 s writes its operator count to etcd (`coordinator/isolation.py`). The leader steps down after five checks in which such a replica has more operators than it serves, with the number of replicas as the tie-breaker. Two simpler rules were rejected: a follower that deposes the leader may itself be the one that is cut off, and a leader that counts only its own connections stays for one local agent. Cost: one etcd read a second.

**Test.** `tests/coordinator/test_isolation.py`
