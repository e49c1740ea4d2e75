# `_x000D_` stayed in a name

Found by the `clients` tester (a model).

**Symptom.** A name that ended in CR LF added the cell `north_x000D_`.

**Cause.** openpyxl does not decode ST_Xstring, and removes `x005F_` before anybody else can.

**Fix.** Strings are read from their elements, and decoded once.

**Test.** `test_escapes_of_a_string_are_decoded_once` in `tests/model/test_workbook_visibility.py`.
