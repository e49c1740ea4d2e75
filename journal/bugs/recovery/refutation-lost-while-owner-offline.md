# A refutation did not return while its owner was offline

**Found by** a model. A neighbour's save ended the refutation as a pending relaxation, and then failed. The neighbour and the cooperative were `solved` until the owner returned.

**Cause.** A refutation is published with its owner's sealed exclusions. The leader deleted them, and only the owner's `Sync` could supply them again.

**Fix.** The proof keeps the refuted revision and the names of its exclusions' receivers, and the leader keeps their content in memory.

**Cost.** After a failover in between, the neighbours list `owner/*` until the owner returns.

**Test.** `tests/core/test_offline_participants.py`.
