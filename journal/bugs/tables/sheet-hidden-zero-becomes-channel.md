# A zero that the sheet hid became channel 0

Found by the `clients` tester (a model).

**Symptom.** With the sheet's option to show zeros off, fields that looked empty gave channel 0.

**Cause.** Only number formats were inspected, and not the sheet's view.

**Fix.** Such a zero is empty.

**Test.** `test_zero_that_the_sheet_hides_is_empty` in `tests/model/test_workbook_visibility.py`.
