# Disclosure counts omitted the values of open attempts

Found by the `backups` reviewer (a model), in a caveat of the docs.

**Symptom.** Against V6, `get disclosure` counted one channel while a neighbour had been sent two.

**Cause.** The last value on a link was counted only when it changed or the attempt ended.

**Fix.** A listing first counts the last values of all open attempts. It is open for a crash, which loses the counts that are not on disk. Not tried: an fsync before each new value is sent.

**Test.** `tests/core/test_documented_limits.py::test_disclosure_counts_the_latest_value_of_an_attempt`
