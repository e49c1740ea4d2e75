# The cooperative read `solved` for an epoch that left out a blocked save

Found by a tester (a model), after blocked saves had become holdable.

**Symptom.** The epoch covered the owner's latest revision without its blocked entries. The owner read `incomplete`, and the cooperative `solved`.

**Cause.** The leader derived `partial` only from refutations and conflicts.

**Fix.** An epoch is also `partial` while any revision in force is a variant. The leader cannot tell a variant that only defers a link after an earlier variant, so that counts too.

**Test.** `test_cooperative_is_partial_while_an_epoch_leaves_out_a_blocked_save` in `tests/core/test_remainder_attempts.py`.
