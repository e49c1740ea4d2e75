# The upgrade from 0.3.0 ended a recovery of consent

**Found by** a model. A neighbour that returned after the upgrade no longer gave back a lost acceptance.

**Cause.** The conversion deleted the rows of that recovery at both ends.

**Fix.** The recovering end continues it, also with a neighbour that it has no link to. The other end keeps what it held, and adds it to its copy.

**Cost.** After a lost disk, each new link takes one more round trip.

**Test.** `tests/core/test_converted_consent.py::test_recovery_of_0_3_0_continues`.
