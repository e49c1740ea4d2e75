# A pending withdrawal of mirrored consent was not reported

**Found by** a model. Behind a refuted revision, removing the mirroring constraint exited with 0 while the neighbour's still bound.

**Cause.** Withdrawals were the difference of `shared_with` and `accepted` alone.

**Fix.** `find_withdrawn` also compares what binds on each link. The warnings and the record of withdrawals both use it. `unshare` names a constraint that stays mirrored.

**Test.** `tests/product/test_write_guards.py::test_withdrawal_behind_a_refuted_revision_exits_with_4`.
