# A refuted revision hid disclosed channels

Found by a model.

**Symptom.** Cells and channels in force vanished from `get disclosure`.

**Cause.** Only the saved document's lists were counted.

**Fix.** The cells and channels in force always count. Behind a refuted, blocked or cancelled revision, so do the whole lists in force. Counting those during every search too made a read just after a save include the channels that it had removed.

**Test.** `tests/product/test_disclosure_records.py::test_refuted_revision_hides_no_channel_in_force`
