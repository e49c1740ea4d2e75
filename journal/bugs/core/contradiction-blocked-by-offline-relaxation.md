# A self-contradictory revision stayed blocked on an offline member

**Found by** a model. A proof waited for an offline member's saved revision. Its owner then saved contradictory rules, and was never refuted.

**Cause.** The owner of a waiting proof started no attempt, also for a newer revision.

**Fix.** While each of its proofs waits for an unreachable member, it runs a relaxed attempt. See also relaxed-solution-outlives-neighbour-change.md.

**Test.** `tests/core/test_change_verdicts.py`.
