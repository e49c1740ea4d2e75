# A workbook's 1600 was read as 1.6

Found by a model.

**Symptom.** Under `--comma decimal`, a distance in the format `#,##0` became one channel.

**Cause.** The reader wrote the thousands separator itself, and then took it for a decimal comma.

**Fix.** Such a number is refused under that option. It is not joined, because a typed list or fraction is stored in the same way.

**Test.** `tests/model/test_misread_tables.py::test_grouped_number_of_a_workbook_is_no_decimal_fraction`
