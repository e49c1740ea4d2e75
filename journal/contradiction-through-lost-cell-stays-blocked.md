# A contradictory change stays `blocked` instead of being refuted

**Found** in the project's own journal ([blocked-or-refuted.md](blocked-or-refuted.md)), and reproduced in process.

**Trigger.** Its constraints fit no channel at all of a cell whose owner has lost its document.

**Cause.** They bind by the consent in the lost document, so the relaxed attempt omits them.

**Open.** That journal file gives the reasons against keeping them.

**Test.** `tests/core/test_outage_limits.py::test_contradiction_through_a_lost_cell_is_refuted`, an expected failure.
