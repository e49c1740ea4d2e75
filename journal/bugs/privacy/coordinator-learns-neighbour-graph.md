# The coordinator learns who neighbours whom

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** Any shared cell. The registry stores each member's neighbours.

**Cause.** Recovery needs those names. Votes and directory lookups show them too.

**Open.** It is a limit of the design.

**Test.** `tests/core/test_inference_limits.py::test_registry_does_not_hold_the_neighbours_of_a_member`, an expected failure.
