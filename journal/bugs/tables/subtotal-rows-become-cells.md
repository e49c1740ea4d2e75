# Subtotal rows became cells

Found by a model.

**Symptom.** `Grand Count` was saved as a cell.

**Cause.** Only a few labels of totals were known.

**Fix.** A table of cells also refuses a summary function's name, alone or after `Grand` or an earlier row's label.

**Test.** `tests/model/test_misread_tables.py::test_subtotal_row_is_refused`
