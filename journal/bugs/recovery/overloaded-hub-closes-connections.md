# An overloaded hub closed live connections

Found by a model, with `python -m benchmarks.hub`.

**Symptom.** At 50,000 messages a second, 369 of 3,000 connections were down, and the hub's view was 45 s stale at p99.

**Cause.** Starvation. With the close reasons logged, the hub itself had closed 1,119 connections with `no heartbeat reply`, none of which had
input waiting, and no neighbour had closed one. By reading, its pings waited in the write queue, which gets 3 ms of each event loop iteration, while their timeout ran.

**Fix.** Each tick flushes a connection's writes. Input that waits for the CPU also counts as a sign of life, and gets a heartbeat.

`--processes 4 --nogood-fraction 0.3 --load 50000 60`, one run each on a shared 32-core machine:

| | Before | After |
| --- | --- | --- |
| Load average at the end | 24 | 15 |
| Connections at the end; new handshakes | 2,738; 1,159 | 3,000; 0 |
| Staleness, p50 and p99 | 7.5 s, 49.9 s | 5.2 s, 9.9 s |

With the default fraction of 0.1 and 40 s, the code before the fix lost no connection here. The remaining staleness is slowness: the hub's core is saturated.

**Test.** `test_backlog_of_writes_delays_no_heartbeat` and `test_input_that_waits_for_the_cpu_closes_neither_end` in `tests/net/test_liveness.py`
