# `apply` saved a distance that `validate` refused

Found by a user trial (by a model).

**Symptom.** A constraint of 2500 kHz in a band of 500 kHz was saved.

**Cause.** Only `validate` had the check.

**Fix.** Each writing command checks the constraints that it changes, unless it is forced.

**Test.** `test_apply_refuses_the_distance_that_validate_refuses` in `tests/product/test_command_texts.py`.
