# An undecidable change delayed the turns at an overloaded agent

Found by a review of loosened checks (a model).

**Symptom.** Beside two undecidable changes at an overloaded hub, a change of 15 s does not commit within 40 s of its yield. c146c08 had raised the test's limits of 40, 110 and 62 s to 70, 140 and 200 s.

**Cause.** That commit lets the [joint attempt](../../decisions/joint-attempts.md) search alone for 30 s after each yield, and one undecidable change makes the joint attempt undecidable.

**Fix.** The 30 s are gone. The joint attempt still searches alone for 16 s, until the first turn.

**Cost.** The turns leave a decidable joint attempt about a third of the CPU, and now start 30 s sooner after each yield. That cost is not measured: [the chaos runs](../recovery/small-operators-miss-recovery-timeout.md) timed out with and without the delay.

**Test.** `tests/core/test_merges.py::test_changes_at_an_overloaded_agent_take_turns_beside_an_undecidable_one[without delay]` has the original limits.

The test that an endless backlog cannot starve a search, which e2927f2 deleted, is now `tests/agent/test_backlog.py`, because that commit moved the bound into the driver. It passes, and fails without the bound.
