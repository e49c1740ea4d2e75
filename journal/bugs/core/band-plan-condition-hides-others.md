# `outside_band_plan` hides a member's other conditions

Found by a model.

**Symptom.** `rotate-ca` says to finish, although that member has not renewed. `finish` then refuses.

**Cause.** `find_condition` returns only the first condition.

**Fix.** The status, the metrics and `members --condition` count a member under each of its conditions.

**Test.** `tests/product/test_member_reports.py::test_member_outside_the_band_plan_is_also_listed_under_the_old_authority`
