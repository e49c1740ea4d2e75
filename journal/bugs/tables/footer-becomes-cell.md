# A footer or a row of column numbers became a cell

Found by the `clients` tester (a model).

**Symptom.** `Version,3` and `1,2,3` added cells.

**Cause.** Such labels were known only above the header.

**Fix.** Both rows are refused.

**Test.** `test_row_that_describes_the_table_is_no_cell` in `tests/model/test_converted_names.py`.
