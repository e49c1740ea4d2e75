# Entries above the header were dropped

Found by a model.

**Symptom.** A table that was sorted with its header lost two of three constraints, and was `solved`.

**Cause.** Every row above the header counted as a title.

**Fix.** Such a row is refused if it has a rule type, or all required values and a number, in the header's columns. So is the header of another table. Cost: the title `Plan,2027` above `cell,channels` is refused, since it is also a valid cell.

**Test.** `tests/model/test_misread_tables.py::test_entry_above_the_header_is_refused`
