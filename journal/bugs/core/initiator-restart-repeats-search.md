# A restarted initiator repeated a search of 400 operators

Found by the `limits` tester (a model).

**Symptom.** The initiator opened a new attempt, and the verdict took 47 s instead of 29 s.

**Cause.** An attempt was stored only if the local search had nogoods. A forced chain has none, and its inherited priorities were not stored either.

**Fix.** Every agent that searches for over a second stores the attempt, with its moves, its priority and the moves of its peers
([decision](../../decisions/resuming-attempts.md)).

**Test.** `test_chain_keeps_its_attempt` in `tests/core/test_restarts.py`.

A resumed attempt at a variant or at deferred links was dropped too, because only memory recorded its purpose. `RemainderScheduler` now takes it back if
its revision is still the goal of a group (`test_restarted_initiator_resumes_the_rest_of_a_refuted_revision`). The groups are not stored, so an attempt at
one half of a split group still starts again.
