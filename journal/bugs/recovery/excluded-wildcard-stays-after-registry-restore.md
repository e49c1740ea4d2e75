# `operator/*` stayed after a restore, with both ends online

**Found** by a model. The neighbour of a refuted newcomer reported `birch/*` instead of `birch/k` after `cooperative restore`.

**Cause.** An owner without a state sealed its declaration in force as unknown. After the restore, the neighbour held an assumed link, and needed it.

**Fix.** Such an owner seals an empty declaration.

**Test.** `tests/core/test_lost_histories.py::test_constraint_of_a_refuted_newcomer_is_named_again_after_a_restore`.
