# "Confirm all" confirmed cells that the page did not show

Found by the `pages` tester (a model).

**Symptom.** A neighbour was cleared onto a channel in use.

**Cause.** The button ignored the search and the limit on rows.

**Fix.** The table and the button take their rows from one function.

**Test.** `tests/product/test_page_radios.py::test_confirm_all_takes_only_the_rows_that_are_shown`.
