# An older export accepted terms that were declined

Found by a model.

**Symptom.** After a lost disk, it needed no confirmation, and the cell was retuned.

**Cause.** The guard compared acceptances with the neighbour's copy by name only.

**Fix.** It compares the terms too, as part of [one rule](older-file-reshares-after-restore.md).

**Test.** `tests/product/test_write_guards.py::test_older_export_after_a_loss_accepts_no_declined_terms`
