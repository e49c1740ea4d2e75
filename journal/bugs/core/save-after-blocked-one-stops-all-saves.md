# A save that needed a blocked one stopped all later saves

Found by the `saves` tester (a model), on real processes, in the unreleased holding of blocked saves.

**Symptom.** An unrelated private cell was not in force after 55 s.

**Cause.** Its variant was refuted, so its group got no attempt, and only a failed attempt divided a group.

**Fix.** The units that a proof names leave such a group without an attempt.

**Test.** `test_save_that_needs_a_blocked_one_holds_back_no_later_save` in `tests/core/test_remainder_attempts.py`.
