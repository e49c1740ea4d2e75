# After a lost disk, the listing called all consent `withdrawing`

Found by a model, as a lead.

**Symptom.** Until the document was replaced, `get neighbour-constraints` showed withdrawals that nobody had saved.

**Cause.** The neighbours' copies were compared with the empty or outdated document.

**Fix.** While revisions are lost, a copied link gives the consent itself.

**Test.** `tests/product/test_write_guards.py::test_listing_after_a_loss_shows_the_consent_in_force`
