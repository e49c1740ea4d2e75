# An interrupted `join` could not be repeated after an hour

**Found by** a model. The token was refused as expired.

**Cause.** Its first use shortened it to an hour.

**Fix.** A used token is accepted for the same key until it expires, and for at least seven days.

**Test.** `tests/coordinator/test_lost_membership.py::test_interrupted_join_can_be_repeated_days_later`.
