# A refuted revision hid disclosed channels

Found by the `clients2` tester (a model).

**Symptom.** Cells and channels in force vanished from `get disclosure`.

**Cause.** Only the saved document's lists were counted.

**Fix.** The lists are the union of the saved revision and the one in force.

**Test.** `tests/product/test_disclosure_records.py::test_refuted_revision_hides_no_channel_in_force`
