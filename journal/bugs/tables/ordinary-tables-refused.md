# The checks for misread tables refused ordinary ones

Found by a model.

**Symptom.** The note `900 MHz` after channel numbers, the cell `MAR-01` and the title `Cells,2` were refused. 0.5.0 read them rightly.

**Cause.** The new checks were too wide.

**Fix.** A tab splits no value. A frequency of over four times the numbers before it is a note. A name in capitals is no converted date, and a few labels such as `Version` start a title.

**Test.** `tests/model/test_misread_tables.py::test_notes_and_titles_are_ignored`
