# `apply` ignored an empty consent section

**Found by** a model. Deleting the last entry of `accepted` from a file withdrew nothing.

**Cause.** The command tested whether the parsed section was empty, and not whether the file had it.

**Fix.** It keeps only the sections that the file omits, as `PUT` does.

**Test.** `tests/product/test_restored_consent.py::test_empty_section_replaces_the_saved_entries_and_an_absent_one_keeps_them`.
