# `0-1,023` became three channels

Found by a model.

**Symptom.** It was saved as 0, 1 and 23.

**Cause.** Any ascending run beside a dash counted as a list.

**Fix.** Not if a group has a leading zero. The text is then refused with its readings.

**Test.** `tests/model/test_misread_tables.py::test_range_with_a_thousands_separator_is_no_list`
