# A neighbour can still retune a cell after its consent was withdrawn

**Found** in the project's own journal ([protections.md](../../decisions/protections.md)), and reproduced in process.

**Trigger.** The revision with the withdrawal is refuted or undecided. The command says so, and exits with 4.

**Cause.** A withdrawal changes a link, so it takes effect only with its revision.

**Failed attempt.** The agent refused to vote for a move that only a withdrawn constraint forces, so that the neighbour's change was `blocked`. That kept the cell's channel.
But a change that could also be solved by moving a third, consenting operator stayed `blocked` for all of 900 simulated seconds, against P6 and P8. It was not kept.

**Not tried.** A lock on the cell would also refute the changes of neighbours that still have consent, by an entry that no revision has (P3).
An extra revision before the refuted one would make one save take two numbers (A1).

[The variant after a loss](repair-binds-withdrawn-consent.md) is fixed, by voiding the consent in the revision in force. That relies on a link that both ends list as `unverified`.
Without a loss, the same would commit an epoch that violates a constraint of its own revisions (P1).

**Open.** It needs a variant of the revision in force without the withdrawn consent, like one with deferred members. The leader, the recovery and the checkers would all have to know it.

**Test.** `tests/core/test_outage_limits.py::test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_revision`, an expected failure.
