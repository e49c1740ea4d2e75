# An unquoted list lost its last item to the next column

Found by a model.

**Symptom.** `1 1; 2 2` in a semicolon table lost the forbidden pair (2, 2), and the operator was `solved` on it. A second frequency became an operator with standing consent.

**Cause.** The check covered only integer lists in `channels` and `preferred`.

**Fix.** `tables/misreadings.py` checks every list, frequencies, and single numbers that a comma splits. A note after `cells` is refused if it starts with a cell that the rule lacks. A value that contains the separator was quoted, so it passes. The first version also refused a latitude in the notes after channel numbers; a fraction now counts only beside frequencies. Cost: a numeric note directly after one frequency needs `--ignore-column`.

**Test.** `tests/model/test_misread_tables.py::test_value_that_continues_in_the_next_column_is_refused`
