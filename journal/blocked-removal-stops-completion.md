# Deferred constraints stay unbound after the neighbour returns

**Found** by a tester (a model), as a lead, and reproduced in process.

**Trigger.** A later, blocked edit removes another cell's only constraint with that neighbour. The neighbour can take the same channel. Both list each other as `unverified`, and neither is `solved`.

**Cause.** A deferred link is completed whole, which would share the withdrawn cell.

**Open.** It needs deferral by cell, and not by neighbour.

**Test.** `tests/core/test_outage_limits.py::test_blocked_removal_of_one_deferred_constraint_does_not_keep_another_unbound`, an expected failure.
