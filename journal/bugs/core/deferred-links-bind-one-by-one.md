# One blocked link made a hub bind the others one at a time

Found by the `limits` tester (a model), on real processes.

**Symptom.** 14 of 199 links bound in 90 s.

**Cause.** The agent tried all returned members, or a single one, and retried the failed one before each.

**Fix.** `remainder/groups.py` separates the links in a conflict from the others, and halves a group that is still blocked.

**Test.** `test_deferred_links_bind_together_beside_one_that_fails` in `tests/core/test_remainder_attempts.py`.
