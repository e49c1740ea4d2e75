# `rotate-ca finish` locked out a member that a restored registry lacked

Found by a model.

**Symptom.** `members` omitted an offline member that had joined after the backup, and `finish` succeeded without `--force`. `feature-level` had the same gap.

**Cause.** Both guards read only the member rows.

**Fix.** They also count the members that the registry knows by name only, and `members` lists those as offline. `rotate-ca` suggests `finish` only once no member and no open token would make it refuse.

**Cost.** Until such a member connects or is revoked, both commands need `--force`.

**Test.** `tests/coordinator/test_restored_rotation.py::test_guards_count_a_member_that_joined_after_the_backup`
