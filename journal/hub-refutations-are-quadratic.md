# Thousands of simultaneous refutations at one hub take over ten minutes

**Found** in the project's own journal ([hub-refutation-burst.md](hub-refutation-burst.md)), and reproduced in process.

**Trigger.** 3,000 neighbours claim the hub's only channel at once (614 s in one earlier run, not repeated). The test shows the growth, and not the time.

**Cause.** Every `Sync` of the hub lists all its proofs. For 10, 20, 40 and 80 changes, all `Sync` messages listed 74, 249, 910 and 3,496. Its share of the real run's time was not profiled.

**Open.** It needs incremental reports, which change the protocol.

**Test.** `tests/core/test_outage_limits.py::test_cost_of_simultaneous_refutations_at_a_hub_is_not_quadratic`, an expected failure.
