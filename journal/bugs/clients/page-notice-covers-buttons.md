# An old success notice covered Save and Discard

Found by the `pages` tester (a model).

**Symptom.** It stayed even after it had become untrue.

**Cause.** Only the next success replaced it.

**Fix.** It ends after 10 s, or when a form is submitted.

**Test.** `test_success_notice_ends_with_the_next_preview_or_by_itself` in `tests/product/test_page_texts.py`.
