# A number with the format `#,##0.000` was refused

Found by the `interfaces` tester (a model).

**Symptom.** `3,555.000` was said to have two readings.

**Cause.** The format's separators were kept, since a typed list can become a grouped number.

**Fix.** They are kept only in a format without decimals.

**Test.** `test_grouped_format_with_decimals_has_one_reading` in `tests/model/test_workbook_visibility.py`.
