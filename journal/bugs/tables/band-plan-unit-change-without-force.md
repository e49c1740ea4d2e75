# Removing the band plan bypassed the guard of its unit

Found by a model.

**Symptom.** After `band-plan --remove`, a plan with another unit was published without `--force`.

**Cause.** The guard compared only with the present plan.

**Fix.** The record of a removal keeps the last plan, in a field that 0.5.0 ignores. A removal by 0.5.0 left nothing to
compare with.

**Cost.** None.

**Test.** In `tests/product/test_watch.py`: `test_removal_of_the_plan_keeps_the_guard_of_its_origin`.
