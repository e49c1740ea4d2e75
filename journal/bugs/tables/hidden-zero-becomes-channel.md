# A hidden zero became channel 0

Found by a model.

**Symptom.** A formula on an empty field, shown blank or as a dash, added channel 0 to a cell.

**Cause.** Zero was formatted like a positive number.

**Fix.** It uses the format's section for zero. A blank is empty, and a dash is refused.

**Test.** `tests/model/test_misread_tables.py::test_hidden_zero_is_no_channel`
