# A what-if left out a held save that its edit released

Found by the `core` tester (a model), on real processes.

**Symptom.** With two held saves, the answer was that nothing moves. The save released one of them and retuned a neighbour.

**Cause.** While any proof held, the what-if removed every pending unit that the edit did not touch.

**Fix.** The what-if takes its document from `held/preview.py`, which calls the save's own `HoldChooser` and `restrict_document`
([decision](../../decisions/previews.md)).

**Test.** `test_what_if_includes_the_held_save_that_its_edit_releases` in `tests/product/test_preview_agreement.py`.
