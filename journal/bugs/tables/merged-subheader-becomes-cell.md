# The second row of a merged header was saved as a cell

Found by a model.

**Symptom.** A header of two rows, whose second numbered the channel columns, added a cell named `cell`.

**Cause.** A merged range repeats its text in each row, and any row that is no row of units was an entry.

**Fix.** A workbook's first entry is refused if its name is the text of its header.

**Test.** `tests/model/test_titles_and_notes.py::test_second_row_of_a_merged_header_is_refused`
