# A neighbour can still retune a cell after its consent was withdrawn

**Found** in the project's own journal ([protections.md](protections.md)), and reproduced in process.

**Trigger.** The revision with the withdrawal is refuted or undecided. The command says so, and exits with 4.

**Cause.** A withdrawal changes a link, so it takes effect only with its revision.

**Open.** It needs a revision of its own, before the refuted one.

**Test.** `tests/core/test_outage_limits.py::test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_revision`, an expected failure.
