# A what-if was `unsatisfiable` for a list edit that came into force when saved

Found by the `rules` tester (a model), on real processes.

**Symptom.** It happened beside a refuted rule on the edited cell.

**Cause.** The preview discarded the known proof, which does not hold on the new list. Holding the edit alone then seemed to end the contradiction. A save keeps that proof, so it holds the rule too, and then releases the edit.

**Fix.** The preview chooses its variant with all known proofs.

**Test.** `test_what_if_of_a_list_edit_fits_beside_a_refuted_rule` in `tests/product/test_previews.py`.
