# The flag `1.0` locked a cell on channel 1

Found by the `clients` tester (a model).

**Symptom.** pandas' `1.0` in `locked` retuned the cell that was meant to stay.

**Cause.** The check compared the text with `0` and `1`, and the parser of numbers took more spellings.

**Fix.** `keywords.parse_numeric_flag` knows every spelling, for `locked` and `shared_with`.

**Test.** `test_numeric_flag_is_no_channel` in `tests/model/test_shared_grammars.py`.
