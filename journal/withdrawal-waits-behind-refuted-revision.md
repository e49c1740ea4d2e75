# A neighbour can still retune a cell after its consent was withdrawn

**Found** in the project's own journal ([protections.md](protections.md)), and reproduced in process.

**Trigger.** The revision with the withdrawal is refuted or undecided. The command says so, and exits with 4.

**Cause.** A withdrawal changes a link, so it takes effect only with its revision.

**Failed attempt.** The agent refused to vote for a move that only a withdrawn constraint forces, so that the neighbour's change was `blocked`. That kept the cell's channel.
But a change that could also be solved by moving a third, consenting operator stayed `blocked` for all of 900 simulated seconds, against P6 and P8. It was not kept.

**Not tried.** A lock on the cell would also refute the changes of neighbours that still have consent, by an entry that no revision has (P3).
An extra revision before the refuted one would make one save take two numbers (A1).

**After a loss.** If a store and the registry go back to before a withdrawal, and the replacement is refuted, the repair of the link binds the old revision's acceptance again.
Suspending that link was rejected: it would unbind its other constraints too, so that the neighbour could move onto the member's channel.
`tests/core/test_outdated_ends.py::test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_replacement` is the expected failure.

**Open.** It needs a variant of the revision in force without the withdrawn consent, like one with deferred members. The leader, the recovery and the checkers would all have to know it.

**Test.** `tests/core/test_outage_limits.py::test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_revision`, an expected failure.
