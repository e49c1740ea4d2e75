# The page's export failed without a coordinator

Found by the `pages` tester (a model).

**Symptom.** It waited 10 s and gave an error, while the command exported.

**Cause.** `GET /export` lacked the command's return to the last known channels.

**Fix.** It exports them as `unconfirmed`, and the page waits 2 s.

**Test.** `test_export_without_a_coordinator_has_the_last_known_channels` in `tests/product/test_page_texts.py`.
