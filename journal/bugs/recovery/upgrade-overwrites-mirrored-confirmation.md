# At the upgrade, a rolled-back store of 0.7.0 overwrote the confirmations in its mirror

Found by the `copies` tester (a model).

**Symptom.** A cell that had been confirmed on 3 was `on_air` on 1, without a warning.

**Cause.** Copies without a checksum were ordered by revision and epoch, and a confirmation changes neither.

**Fix.** They are also ordered by the counters of runs and of changed claims, which 0.7.0 stored. Treating any difference in those rows as a rollback was rejected: the mirror of 0.7.0 is normally up to 30 s behind, so an ordinary upgrade would have made cells unknown.

**Test.** `tests/agent/test_unchecksummed_order.py`.
