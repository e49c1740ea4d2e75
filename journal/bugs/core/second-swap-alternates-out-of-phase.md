# A swap between two members with blocked saves never committed

Found by the `guard` tester (a model), on real processes.

**Symptom.** After an earlier swap, each joint attempt had the blocked save of one of the two.

**Cause.** Each agent toggled its own flag after a blocked attempt, and the flags could start unequal.

**Fix.** Both derive the flag from the blocked attempt's id: from the parity of its retry count, and from its random number once that count is at its maximum.

**Test.** `test_second_swap_commits_when_both_members_have_a_blocked_save` in `tests/core/test_remainder_attempts.py`.
