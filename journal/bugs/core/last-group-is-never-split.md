# A save stayed in one group with a blocked save

Found by a developer (a model), on simulated agents.

**Symptom.** Of three quick saves, the second was blocked. The first came into force, and the unrelated third was still held after ten minutes.

**Cause.** After a split and a commit, one separated group had all remaining parts. Such a group has no attempt of its own, and the failure of the saved revision split only the fresh group.

**Fix.** That failure splits whichever group has all parts.

**Test.** `test_save_that_shares_the_last_group_with_a_blocked_one_comes_into_force` in `tests/core/test_held_displacements.py`.
