# `get document` wrote the locale's encoding

Found by the `clients` tester (a model).

**Symptom.** Applying its output renamed a cell. In a locale that lacked a name's characters, commands ended with a traceback.

**Cause.** JSON was printed as text, and standard output was strict.

**Fix.** JSON is written as UTF-8, and other text escapes what the locale lacks.

**Test.** `test_document_is_printed_in_utf8_in_any_locale` in `tests/product/test_command_texts.py`.
