# A converted name became a new cell

Found by the `clients` tester (a model).

**Symptom.** `1月2日`, `="007"`, `#NV` and a row commented out as `#south` each added a cell without rules. By the same cause, so did `7` for `007`, and a date in a built-in Chinese format.

**Cause.** One pattern knew the English dates, and nothing compared a new name with the saved ones.

**Fix.** `names.py` checks each new name of a cell, an entry or a neighbour by its form, and against the saved names that the tables lack. `="007"` is read as `007`.

**Test.** `tests/model/test_converted_names.py`.
