# Two ditto marks dropped the row between them

Found by a model.

**Symptom.** A constraint vanished into a note, and the result was `solved`.

**Cause.** The file is valid CSV, with one quoted value.

**Fix.** A value whose two quotation marks each stand alone in a column, on different lines, is refused.

**Test.** `tests/model/test_misread_tables.py::test_ditto_marks_hide_no_row`
