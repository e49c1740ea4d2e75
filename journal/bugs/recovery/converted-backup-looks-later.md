# After an upgrade from 0.2.0, `backup` took the older file for a later one

Found by the `operations` tester (a model).

**Symptom.** It refused to replace the file, and advised a restore that froze an intact member.

**Cause.** The conversion derives consent from each copy's links, and the two documents were compared whole.

**Fix.** `StoreCopy.contains` compares the revision of such a copy without its consent.

**Test.** `tests/agent/test_unchecked_backup.py::test_backup_that_differs_only_in_derived_consent_is_replaced`.
