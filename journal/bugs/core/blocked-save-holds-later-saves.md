# A blocked save kept all later saves out of force

Found by earlier testers (models); it was a known issue of 0.7.0.

**Symptom.** They waited until the offline member returned.

**Cause.** Only a proof could hold a unit.

**Fix.** A blocked attempt divides the pending units too, also without any refutation.

**Test.** `test_save_commits_beside_a_held_save_and_a_blocked_one` in `tests/core/test_blocking_limits.py`, and `test_later_save_commits_beside_a_blocked_one_which_follows_when_its_blocker_returns` in `tests/core/test_remainder_attempts.py`.
