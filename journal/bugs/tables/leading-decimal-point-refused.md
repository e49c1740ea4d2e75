# The shift `-.600` was refused

Found by the `clients` tester (a model).

**Symptom.** The error did not name the missing zero. `-,6` was even read as 6.

**Cause.** A number needed a digit first, and a leading comma was stripped as a separator.

**Fix.** The zero is added before parsing.

**Test.** `test_number_needs_no_leading_zero` in `tests/model/test_shared_grammars.py`.
