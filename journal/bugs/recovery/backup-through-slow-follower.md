# A backup through a slow follower always failed

Found by a model.

**Symptom.** `cooperative backup` at a follower answered 503 whenever the rows took over 10 s to arrive from the leader.

**Cause.** All calls to the leader had one timeout, and the client had 30 s.

**Fix.** Once a leader is connected, this call and its client wait for 600 s. A lost uplink still ends it at once. Cost: the follower's other traffic waits behind the rows, as before.

**Test.** `tests/coordinator/test_large_backups.py::test_backup_through_a_slow_follower_outlasts_the_call_timeout`
