# One offline member delays every change in a failover to 4 s

**Found** in the project's own docs (docs/operations.md), and reproduced in process.

**Trigger.** The leader changes while any member is offline. An unrelated change took 4.0 simulated seconds, against 1.5 with all online.

**Cause.** A new leader waits for every member, since one may show that its registry is old.

**Open.** Without the wait, an old registry would decide more epochs.

**Test.** `tests/core/test_outage_limits.py::test_offline_member_delays_no_unrelated_change_in_a_failover`, an expected failure.
