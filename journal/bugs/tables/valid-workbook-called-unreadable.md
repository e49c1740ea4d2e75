# Valid workbooks were called unreadable or empty

Found by the `clients` tester (a model).

**Symptom.** An empty fill or one with an extension gave "not readable, or one with a password", and Strict Open XML gave "every sheet is empty".

**Cause.** openpyxl validates the whole stylesheet and every setting of a sheet, and knows only the transitional namespaces.

**Fix.** It parses only the package and the rows. The strict namespaces are mapped first.

**Test.** `test_workbook_that_openpyxl_rejects_is_read` in `tests/model/test_workbook_visibility.py`.
