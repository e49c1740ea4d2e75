# Thousands of simultaneous refutations at one hub took over ten minutes

**Found** in the project's own journal ([hub-refutation-burst.md](hub-refutation-burst.md)), and reproduced in process.

**Trigger.** 3,000 neighbours claim the hub's only channel at once (614 s in one earlier run).

**Cause.** An agent reported the result of only one audit in each 0.1 s, so 3,000 took at least 300 s and 3,000 `Sync` messages. Each of those lists all its proofs.

**Fix.** One `Sync` reports all the results that are due. For 10, 20, 40 and 80 changes, 20 ms apart, all `Sync` messages listed 74, 249, 910 and 3,496 proofs, and now list 33, 90, 267 and 871.

**Open.** That is still quadratic. Incremental reports would not end it alone, because the hub's steps and the leader's updates also visit every proof.

**Tests.** In `tests/core/test_outage_limits.py`: `test_hub_reports_simultaneous_audits_together`, and the expected failure `test_cost_of_simultaneous_refutations_at_a_hub_is_not_quadratic`.
