# A clean stop during a search lost disclosure counts

Found by a model.

**Symptom.** After SIGTERM and a restart, `get disclosure` fell from 2 channels to 1.

**Cause.** While an attempt is open, the counts are written only in a step that syncs. A stop runs no step.

**Fix.** The final commit included them at first. Now [each is stored before its value is sent](disclosure-omits-open-attempts.md).

**Test.** `tests/product/test_disclosure_records.py::test_clean_stop_keeps_the_counts_of_an_open_attempt`
