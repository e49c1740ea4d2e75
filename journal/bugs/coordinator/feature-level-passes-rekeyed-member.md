# `feature-level` passed a member of 0.5.0 whose key was just replaced

Found by a model. It breaks O10.

**Symptom.** The level rose without `--force`, and the member was then `outdated`.

**Cause.** `join` replaced the member's row by one without a release.

**Fix.** The row keeps the earlier release until an agent connects with the new key. If the row was lost with a registry, the oldest supported level is assumed.

**Test.** `tests/coordinator/test_replaced_build.py`
