# A unit in a title was dropped again in other spellings

Found by a model.

**Symptom.** Below a title with `Mc/s`, Japanese or Russian, or "All distances in MHz" above the notes, 2 MHz was saved as 2 channels.

**Cause.** 7cc55d27 searched titles only for Hz, and skipped all text above a skipped column.

**Fix.** Titles are searched for every spelling, and only a label of up to two words belongs to a skipped column.

**Test.** `tests/model/test_misread_tables.py::test_unit_in_a_title_is_refused_in_any_spelling_and_column`
