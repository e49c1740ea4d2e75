# Disclosure counts omitted the values of open attempts

Found by a model, in a caveat of the docs.

**Symptom.** Against V6, `get disclosure` counted one channel while a neighbour had been sent two.

**Cause.** The last value on a link was counted only when it changed or the attempt ended.

**Fix.** Counting the open attempts for each listing left a crash, which lost the counts that were not on disk. Now a step that shows a neighbour a new channel commits that count before its peer messages leave.
The simulator gives that fsync no time of its own.

**Cost.** One fsync for each such step. e9de15e8 and 91e93ece alternated on an idle 32-core virtual machine with 20,000 operators and the reference WAN (seed 9101).
A cold solve of `medium` took 9.3, 7.8 and 6.6 s before, and 9.1, 9.0 and 8.3 s after. `tight` took 12.7, 11.8 and 13.2 s, then 18.8, 12.3 and 12.7 s. The median change took 0.15 s in all runs.

**Test.** `tests/core/test_documented_limits.py::test_disclosure_counts_the_latest_value_of_an_attempt`
