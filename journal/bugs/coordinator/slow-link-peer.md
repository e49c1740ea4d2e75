# A large link never committed between agents on a slow connection

Found by a model.

**Symptom.** 2 MB of constraints at 1 Mbit/s stayed `searching`, and the connection reopened every 9 s.

**Cause.** [The heartbeat](slow-link-catch-up.md). The attempt's retransmission, peer and stall timers also ran during the transfer, and each retry queued another copy.

**Fix.** The receiver's heartbeat says that it is inside a frame (`PROGRESS`, protocol version 6). The attempts with that host then restart their timers and report progress. Cost: a stuck agent is not timed out while its host is in such a transfer.

**Test.** `tests/coordinator/test_slow_peers.py`
