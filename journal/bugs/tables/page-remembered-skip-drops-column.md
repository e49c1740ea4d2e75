# The page skipped a column that it showed as read

Found by the `clients` tester (a model).

**Symptom.** A remembered skip of `Current` dropped `current`, whose list said "as its header says".

**Cause.** The page matched headers by their exact text, and the agent without letter case and unit.

**Fix.** `POST /tables` says which entry of the layout selected each header, and the page shows and changes that one.

**Test.** `test_remembered_skip_is_shown_for_each_header_that_it_selects` in `tests/product/test_page_texts.py`.
