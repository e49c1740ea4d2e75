# A neighbour read `solved` beside a blocked constraint that was held

Found by the `saves` tester (a model), on real processes. An unreleased fix had caused it.

**Symptom.** The epoch had the saved revision's number, and both cells were on one channel.

**Cause.** Blocked saves had just become holdable, but only a refutation publishes exclusions.

**Fix.** Without a refutation, no variant leaves out terms that may bind a cell in force or with `current`. Later saves wait for such a save again, which is a known issue.

**Test.** `test_no_epoch_covers_a_blocked_constraint_of_which_the_neighbour_is_not_told` in `tests/core/test_remainder_attempts.py`.
