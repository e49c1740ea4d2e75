# A backup of 0.2.0 unbound a later constraint

**Found by** a model. After its restore, a constraint that had bound by implied consent was unbound, at the same revision.

**Cause.** The conversion used the backup's links, and the log that had the constraint was truncated.

**Fix.** A converted store with unverified links asks each neighbour for its copy before any repair, and saves the implied consent that it shows.

**Test.** `tests/core/test_converted_consent.py::test_backup_from_before_a_constraint_regains_the_implied_consent`.
