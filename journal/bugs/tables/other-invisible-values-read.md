# Further invisible values of a workbook were read

Found by a review of the same kind of input (by a model).

**Symptom.** A value was read although a conditional colour, a format's colour, a data bar, a tiny font, a hidden column or a merged range hid it.

**Cause.** Each way to hide a value had its own check, and these had none.

**Fix.** One function judges the effective style of a cell, also under each conditional format. A value that a merged range covers is not read.

**Test.** `test_value_that_may_be_invisible_is_refused` in `tests/model/test_workbook_visibility.py`.
