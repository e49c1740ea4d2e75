# An agent on a slow link never caught up

Found by a model.

**Symptom.** At 2 Mbit/s the replica logged `host timed out` every 12 s, and the download of a 5.7 MB log began again.

**Cause.** The sender's ping queued behind its own data, and the receiver sent nothing, because input reset its timer.

**Fix.** On each tick, a receiver sends an unrequested heartbeat if it is inside a frame that is still arriving, or has read 1 KiB since it last wrote. A sender of 0.5.0 accepts that too. Cost: at most one small write a second on such a connection.

**Test.** `tests/net/test_liveness.py::test_frame_that_outlasts_the_heartbeat_timeout_arrives`
