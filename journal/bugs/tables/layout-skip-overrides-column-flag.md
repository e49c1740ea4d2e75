# A layout's skipped column overrode `--column`

Found by the `clients` tester (a model).

**Symptom.** A lock was dropped without a word.

**Cause.** Skips were tested before mappings, and named only with `--ignore-other-columns`.

**Fix.** A flag removes the layout's entries for its header, and every skipped column is named.

**Test.** `test_flag_overrides_a_layout_and_a_skipped_column_is_named` in `tests/product/test_command_texts.py`.
