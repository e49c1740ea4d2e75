# A second recovery applied an outdated revocation to a live member

**Found by** a model. A neighbour committed on the offline member's channel.

**Cause.** A neighbour's link had shown the readmission, but that counted only until the next recovery, in which the same link no
longer came from a lost epoch.

**Fix.** The member's record keeps the last lost epoch in which a neighbour held a link to it, until it reports. Each removal is
compared with that epoch, whenever its copy arrives. A copy of a removal above the latest epoch starts a recovery, so that later
states do not look older than it.

**Cost.** A trailing field in the record, and more writes of it in a recovery.

**Test.** `tests/coordinator/test_repeated_recovery.py::test_second_recovery_keeps_a_readmitted_member`.
