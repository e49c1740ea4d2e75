# Blocked changes that need each other through a third operator stay blocked

- **Found** as a remaining case of [an earlier fix](swap-blocked-beside-offline-member.md).
- **Symptom:** Two changes fit an offline member's channels only together, and each named that member until it returned.
- **Cause:** Only direct neighbours got a joint attempt.
- **Fix:** The leader notes which owners of changes took part in another's blocked attempt, and pairs them like neighbours. The cost is further joint attempts, within the same limit of 8 for each change.
- **Test:** `tests/core/test_swaps.py::test_blocked_changes_that_need_each_other_through_a_third_operator_commit`
