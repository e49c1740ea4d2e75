# An uncalculated string formula was read as empty

Found by a model.

**Symptom.** A lock and a whole constraint row vanished from a workbook that a library had written.

**Cause.** openpyxl reports an absent value like a calculated empty string, and the type `str` was exempt.

**Fix.** The pass that finds the formulas also records whether each has a value element. An empty string is distrusted, like a zero, if the workbook asks to be recalculated.

**Test.** `tests/model/test_misread_tables.py::test_uncalculated_string_formula_is_refused`
