# A hub that was down for 8 s never got back into the shared search

Found by the `limits` tester (a model).

**Symptom.** In a withdrawal among 2,000 operators, the leader detached the restarted hub again at each return, after waits of 1, 4, 16 and 64 s. The
verdicts took over 260 s instead of 56 s.

**Cause.** Neighbours went on timing out the detached hub and naming it to the leader, which applied those reports right after it had attached the hub.

**Fix.** An agent never waits for a detached peer, and restarts its timers when that peer is attached. The leader ignores reports about a detached member,
and about a connected one within 8 s of its new session or its attachment ([decision](../../decisions/resuming-attempts.md)).

**Test.** `test_returned_member_is_not_detached_on_earlier_reports` in `tests/core/test_restarts.py`.
