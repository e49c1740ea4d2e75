# A new cooperative started at feature level 5 once its directories were copied

Found by a model.

**Symptom.** That is how the manual sets up replicas. Agents of 0.5.0 could then join.

**Cause.** Only the original directory was known to be new.

**Fix.** `init` writes a marker, which `add-replica` copies, and which applies only to a registry without a level. A first version wrote the level to the replica's copy of the policy. A model showed that this also raised the level of a registry that 0.5.0 had used. A model showed the same after a later loss of the registry, so the marker names its level, and is deleted at the first commit.

**Test.** `tests/coordinator/test_first_feature_level.py`
