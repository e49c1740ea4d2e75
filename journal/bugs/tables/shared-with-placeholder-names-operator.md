# `NA` or `all` gave standing consent to an operator of that name

Found by the `clients` tester (a model).

**Symptom.** A private cell was shared with `NA`. `--share-with no` and `share CELL all` named operators too.

**Cause.** The column and each option had their own words.

**Fix.** All use `keywords.parse_operators`, which refuses placeholders and flags.

**Test.** `test_placeholder_or_flag_names_no_operator` in `tests/model/test_shared_grammars.py`.
