# A failed write of `revocations.json` was not retried

**Found by** a model. A later restore readmitted the revoked member.

**Cause.** The error was only logged.

**Fix.** A replica repeats the write every second and when it stops, and so for its copy of the band plan. It also repeats that of
`last-epoch`, and an agent that of its own revocations.

**Test.** `tests/coordinator/test_lost_membership.py::test_failed_writes_of_the_copies_are_repeated`.
