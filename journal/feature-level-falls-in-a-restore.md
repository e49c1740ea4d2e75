# The feature level fell in a restore

Found by the `backups` reviewer (a model), in a caveat of the docs.

**Symptom.** Against O10, restoring a backup from before `feature-level 6` returned to level 5, which admits agents of 0.5.0 again.

**Cause.** Only the registry stores the level.

**Fix.** `restore` keeps the replaced registry's level if it is higher. It is open for a registry that is lost or rolled back. Not tried: a copy at each replica, as for the band plan.

**Test.** `tests/coordinator/test_lost_policy.py::test_feature_level_does_not_fall_in_a_restore`
