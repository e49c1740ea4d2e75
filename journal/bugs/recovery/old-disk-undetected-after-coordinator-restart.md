# After a failover in a recovery, an old disk dropped a later link

Found by a model.

**Symptom.** The member was `solved` on its online neighbour's channel.

**Cause.** Only the memory of the previous leader had the reports that name it.

**Fix.** A new leader derives them from the registry's records, at the first report that it answers.

**Test.** `tests/core/test_recovery_failover.py`
