# The cooperative stayed `partial` although nothing was held

Found by the `guard` tester (a model), on real processes.

**Symptom.** It lasted after a blocked save had committed beside a deferred link.

**Cause.** A variant that holds nothing has a number too, which orders the deferral. The leader counted every number as held saves.

**Fix.** Such a number has the checksum 0. The leader thus learns that nothing is held. A number that 0.7.0 stored still counts as held until the next whole commit.

**Test.** `test_cooperative_is_solved_once_a_variant_only_defers_a_member` in `tests/core/test_held_independence.py`.
