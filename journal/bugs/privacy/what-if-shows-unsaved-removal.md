# An unconfirmed what-if showed a neighbour an unsaved removal

Found by the `privacy` tester (a model), by reading.

**Symptom.** A search sent a declaration without a constraint or a consent that was saved and in force, and asked for no confirmation.

**Cause.** `list_disclosures` listed only additions.

**Fix.** It lists the removal of anything that is both saved and in force.

**Test.** `test_what_if_needs_confirmation_to_show_an_unsaved_removal` in `tests/product/test_preview_agreement.py`.
