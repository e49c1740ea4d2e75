# The API ignored a band plan that arrived on a full disk

Found by a model.

**Symptom.** The search used the new plan, while writes, what-ifs and frequencies used the old one for up to an hour.

**Cause.** The API read the plan's file, whose failed write was retried once an hour.

**Fix.** The API uses the plan that the search uses. The write is retried every 2 s.

**Cost.** None.

**Test.** In `tests/product/test_watch.py`: `test_plan_that_a_full_disk_refused_is_used_and_saved_later`.
