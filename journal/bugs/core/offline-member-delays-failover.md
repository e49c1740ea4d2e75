# One offline member delays every change in a failover to 4 s

**Found** in the project's own docs (docs/operations.md), and reproduced in process.

**Trigger.** The leader changes while any member is offline. An unrelated change took 4.0 simulated seconds, against 1.5 with all online.

**Cause.** A new leader waits for every member, since one may show that its registry is old.

**Open.** Without the wait, an old registry would decide more epochs. A prototype waited only for the voters' neighbours, and passed this test and the rest of `tests/core`.
It was rejected: a leader cannot tell an offline member from one that is about to reveal a silent rollback, so it would commit on an old registry where it now recovers first.
In one execution the leader restarts while m is offline. In the other it restarts on a snapshot, and m, which moved in a lost epoch, redials 3 s later. Until then every
connected process is equal in both. A replica that followed the previous leader until its end could tell them apart. Skipping its wait was not tried: it gains at most 4 s in a failover.

**Test.** `tests/core/test_outage_limits.py::test_offline_member_delays_no_unrelated_change_in_a_failover`, an expected failure.
