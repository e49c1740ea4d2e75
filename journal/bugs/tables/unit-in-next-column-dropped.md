# A unit in a skipped column was lost

Found by the `clients` tester (a model).

**Symptom.** `1` beside `MHz` was saved as one channel.

**Cause.** Units were looked for only in headers, titles and the columns that are read.

**Fix.** A skipped field that is only a unit refuses a number that lacks it, or whose header has another.

**Test.** `test_unit_in_a_skipped_column_is_not_lost` in `tests/model/test_shared_grammars.py`.
