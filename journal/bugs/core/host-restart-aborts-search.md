# Neighbours that restarted together aborted their stored search

Found by the `limits` tester (a model).

**Symptom.** After a kill of the process with 15 participants, they resumed a refutation and aborted it at once. A peer that was down for 2 s when a long
chain reached it had the same effect.

**Cause.** A search fixes the peers that are offline at its start, and only a new attempt can include them. The wait that grows with an attempt's age
did not apply, because each agent counted that age from its own start.

**Fix.** The age is stored, and travels in the first frame. A search does not fix a peer for which an attempt of that age would still wait
([decision](../../decisions/resuming-attempts.md)).

**Test.** `test_chain_keeps_its_attempt` in `tests/core/test_restarts.py`.
