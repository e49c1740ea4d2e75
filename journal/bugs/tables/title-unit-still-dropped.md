# A unit in a title was dropped in four layouts

Found by a model.

**Symptom.** 2 was saved as 2 channels below "steps of 200 kHz", below a long title, in the first column, and beside an ignored column with a unit.

**Cause.** A title was cut at 128 characters, any header's unit excused it, and a frequency always passed.

**Fix.** Titles are read to 4,096 characters, a step counts for `distance`, and only a unit directly above a skipped column is excused. Other wordings of a step still pass.

**Test.** `tests/model/test_misread_tables.py::test_unit_in_a_title_is_refused_beside_an_ignored_column_with_a_unit`
