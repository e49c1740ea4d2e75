# One constraint that the declarer cannot repair retunes the acceptor for two others

Found by a model.

**Symptom.** The acceptor moved a cell, although the declarer could have ended both of its conflicts.

**Cause.** The declarer repairs all accepted constraints together or one at a time, and no subset.

**Fix.** If the joint repair fails, the declarer adds the cells that its repair leaves in conflict one by one, up to 64, and keeps each extension that succeeds.

**Test.** `tests/product/test_partial_repair.py`
