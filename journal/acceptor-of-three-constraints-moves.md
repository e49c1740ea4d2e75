# One constraint that the declarer cannot repair retunes the acceptor for two others (open)

Found by the `clients5` tester (a model).

**Symptom.** The acceptor moved a cell, although the declarer could have ended both of its conflicts.

**Cause.** The declarer repairs all accepted constraints together or one at a time, and no subset.

**Fix.** None yet. The test is an expected failure.

**Test.** `tests/product/test_partial_repair.py`
