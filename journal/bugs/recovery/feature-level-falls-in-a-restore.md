# The feature level fell in a restore

Found by a model, in a caveat of the docs.

**Symptom.** Against O10, restoring a backup from before `feature-level 6` returned to level 5, which admits agents of 0.5.0 again.

**Cause.** Only the registry stored the level.

**Fix.** `restore` keeps the replaced registry's level if it is higher. For a registry that is lost or rolled back, each replica keeps a copy, and [each agent a signed one](../core/band-plan-that-only-agents-hold.md).

**Test.** `tests/coordinator/test_lost_policy.py::test_feature_level_does_not_fall_in_a_restore`
