# The pages advised the options of commands

Found by the `pages` tester (a model).

**Symptom.** Errors said to pass `--column`, `--start` or `--yes`, and the channel 99999999999 gave a decoder's error.

**Cause.** The pages showed the servers' messages unchanged, and the notation had no upper bound.

**Fix.** Each form replaces an option with the label of its field, and the notation refuses the number.

**Test.** `test_upload_error_names_the_fields_of_the_page` in `tests/product/test_page_texts.py`.
