# A restarted initiator repeated a search of 400 operators

Found by the `limits` tester (a model).

**Symptom.** The initiator opened a new attempt, and the verdict took 47 s instead of 29 s.

**Cause.** An attempt was stored only if the local search had nogoods. A forced chain has none, and its inherited priorities were not stored either.

**Fix.** Every agent that searches for over a second stores the attempt, with its moves, its priority and the moves of its peers
([decision](../../decisions/resuming-attempts.md)).

**Test.** `test_chain_keeps_its_attempt` in `tests/core/test_restarts.py`.
