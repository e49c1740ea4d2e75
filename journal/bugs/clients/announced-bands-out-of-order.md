# An announcement's bands were out of order and lacked their steps

Found by the `pages` tester (a model).

**Symptom.** The summary also omitted the withdrawal.

**Cause.** The bands were sorted as names.

**Fix.** One function describes the schedule, for its section and the summary.

**Test.** `test_announcement_lists_its_bands_in_order_and_is_in_the_summary` in `tests/product/test_page_texts.py`.
