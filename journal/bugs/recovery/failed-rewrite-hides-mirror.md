# A failed rewrite left an empty file in place of a usable mirror

Suspected by the `copies` tester (a model), and reproduced by the developer (a model).

**Symptom.** A mirror had one damaged row, and its disk was full. Its name then belonged to an empty file, from which a lost store cannot be restored.

**Cause.** The old file was set aside before the new one was written.

**Fix.** The new file is written under a temporary name, and both are renamed afterwards.

**Test.** `tests/product/test_untrusted_rows.py::test_mirror_with_a_damaged_row_stays_until_its_replacement_is_written`.
