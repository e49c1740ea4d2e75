# The checker called a constraint's earlier terms removed

**Found** by the simulator (loss seed 12773000009). The agents were right.

**Cause.** A declarer lost its disk, and committed a revision while its neighbour was offline. The neighbour's copy later returned earlier terms of a constraint that every revision had declared.
The checker of P11 took any terms that the previous revision in force did not list for removed ones.

**Fix.** If the link was never verified under that revision, the checker allows the terms of a constraint that no save has omitted since.

**Test.** `tests/simulator/test_regained_terms.py::test_checker_accepts_unremoved_terms_that_a_late_copy_returns`. The tests before it show that wrong histories are still reported.
