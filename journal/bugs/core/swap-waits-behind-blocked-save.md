# A swap waited for an offline member that only another save needed

Found by the `saves` tester (a model), on real processes.

**Symptom.** Both halves were `blocked` until the member returned.

**Cause.** A member took part in a joint attempt with its whole revision, or without only its refuted saves.

**Fix.** After a blocked joint attempt, the member's next one with the same group leaves out its blocked saves. The two kinds alternate, because a blocked save may need that group too.

**Test.** `test_swap_commits_beside_a_blocked_save` in `tests/core/test_remainder_attempts.py`, for every order of the three saves, also beside a refuted one.
