# `export` replaced a redirected log or a workbook

Found by the `clients` tester (a model).

**Symptom.** `--output /dev/stdout >> FILE` deleted the content of FILE, and `--output plan.xlsx` wrote CSV text over it.

**Cause.** The path was resolved to a regular file and replaced, whatever its suffix.

**Fix.** A path that names a descriptor is written through it, and a workbook's suffix is refused.

**Test.** `test_export_goes_only_where_it_was_asked_to_go` in `tests/product/test_command_texts.py`.
