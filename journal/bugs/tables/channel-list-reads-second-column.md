# `--cell` read every column of a CSV file

Found by the `clients` tester (a model).

**Symptom.** Row numbers and widths became channels.

**Cause.** Only a workbook's columns were counted.

**Fix.** A list is one column or one line.

**Test.** `test_list_of_one_cell_has_one_column` in `tests/model/test_shared_grammars.py`.
