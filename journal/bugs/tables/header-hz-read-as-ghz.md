# The header `SpacingHz` was read as GHz

Found by a model.

**Symptom.** A distance of 25 kHz became millions of channels.

**Cause.** The fix for `SpacingMHz` took any last letter for a prefix.

**Fix.** Only a capital prefix is split from the word before it. Other letters before Hz are refused.

**Test.** `tests/model/test_misread_tables.py::test_unit_with_an_unknown_prefix_is_refused`
