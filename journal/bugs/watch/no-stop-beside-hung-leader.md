# Beside a leader whose disk hung, no member stopped at a deadline

Found by the `history` tester (a model).

**Symptom.** 90 s after the deadline, the hook had no event.

**Cause.** An agent followed its own clock only once the connection had closed.

**Fix.** An agent whose clock is past a step that the leader has not published asks it every 5 s. After 30 s without an answer, the own clock decides.

**Test.** `tests/clearance/test_hung_leader.py`.
