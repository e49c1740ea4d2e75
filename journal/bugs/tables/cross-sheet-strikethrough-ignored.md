# A conditional strike-through that referred to another sheet was not seen

Found by the `clients` tester (a model).

**Symptom.** A struck-through channel was assigned.

**Cause.** Excel stores that rule in an extension. openpyxl dropped it with a warning, which the reader suppressed.

**Fix.** `sheets.py` reads both forms of a conditional format, and no warning is suppressed.

**Test.** `test_conditional_format_in_an_extension_is_read` in `tests/model/test_workbook_visibility.py`.
