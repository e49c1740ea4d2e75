# A wrong confirmation could not be corrected on the page

Found by the `pages` tester (a model).

**Symptom.** A row in the state `on_air` had no button.

**Cause.** Only unsettled cells had actions.

**Fix.** Each row has "Other channel", which also takes "off".

**Test.** `tests/product/test_page_radios.py::test_wrong_confirmation_is_corrected_on_the_page`.
