# Duplicate rows with two channels each were merged

Found by a model.

**Symptom.** Two rows of one name with `1,6` and `2,7` became one cell.

**Cause.** Each looks like one number with a decimal comma before it is parsed.

**Fix.** Each part of a joined cell must parse as one channel.

**Test.** `tests/model/test_misread_tables.py::test_repeated_name_with_lists_of_two_channels_is_a_duplicate`
