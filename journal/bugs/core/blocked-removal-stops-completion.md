# Deferred constraints stay unbound after the neighbour returns

**Found** by a model, as a lead, and reproduced in process.

**Trigger.** A later, blocked edit removes another cell's only constraint with that neighbour. The neighbour can take the same channel. Both list each other as `unverified`, and neither is `solved`.

**Cause.** A deferred link is completed whole, which would share the withdrawn cell.

**Failed attempt.** A prototype completed the revision in force without the constraint that the saved one removes. The other constraint bound. But the epoch then has the whole
revision in force: with `a/v` and `b/x` both on 9, `b` reported `solved` although that revision separates them, and the checker of P1 failed. It stayed so after `a` undid the removal.

**Open.** It needs deferral by cell, and not by neighbour. `Revision` would have to identify the omitted entries without giving the registry a cell's name (V4), and the order of
revisions, the commit rule, recovery and both checkers would have to follow.

**Test.** `tests/core/test_outage_limits.py::test_blocked_removal_of_one_deferred_constraint_does_not_keep_another_unbound`, an expected failure.
