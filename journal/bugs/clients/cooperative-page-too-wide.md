# A refuted acceptance made the cooperative's page 641 px wide

Found by the `pages` tester (a model).

**Symptom.** It did not fit a phone.

**Cause.** The state's whole sentence had the class of a number, which never wraps.

**Fix.** Only its first word has.

**Test.** `test_refuted_acceptance_fits_a_phone` in `tests/product/test_page_texts.py`.
