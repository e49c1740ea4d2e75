# After a failover in a recovery, a restored member stayed `incomplete`

Found by a model.

**Symptom.** It listed an online member without a document as `unverified`, for good.

**Cause.** The sets of restored and of stateless members were only in memory.

**Fix.** The registry stores both until the next recovery, at one row for each such member.

**Test.** `tests/coordinator/test_restored_member.py`
