# An unconfirmed what-if sent an unsaved channel over a share that a held save withdraws

Found by the `privacy` tester (a model), on real processes.

**Symptom.** The saved document no longer named the neighbour, which was sent a channel that no revision had.

**Cause.** The disclosure check read the whole document, and the search used it with the held entries as they are in force.

**Fix.** Both take the same `Preview.declarations`. A what-if with held entries also starts again when another revision comes into force, which the tester had found by
reading.

**Test.** `test_what_if_needs_confirmation_to_use_a_share_that_only_a_held_save_withdraws` in `tests/product/test_preview_agreement.py`.
