# Accepting an offline declarer's constraint retunes the acceptor

**Found** in the project's own journal ([protections.md](protections.md)), and reproduced in process.

**Trigger.** The channels conflict, and the declarer could move but is offline.

**Cause.** An offline member's channels are fixed.

**Open.** Waiting for the declarer would block the acceptor's later changes.

**Test.** `tests/core/test_outage_limits.py::test_acceptor_does_not_move_for_an_offline_declarer_that_could_move`, an expected failure.
