# A row of units above the header was dropped

Found by a model.

**Symptom.** 2 MHz was saved as 2 channels.

**Cause.** The row counted as a title.

**Fix.** A unit above a column of frequencies whose header has none is refused.

**Test.** `tests/model/test_misread_tables.py::test_row_of_units_above_the_header_is_refused`
