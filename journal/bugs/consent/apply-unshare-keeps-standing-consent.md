# `apply TABLE --unshare` withdrew nothing

**Found by** a model. The command exited with 0, and standing consent stayed.

**Cause.** Tables are merged into the saved document, so they omit nothing.

**Fix.** `--unshare` with tables needs `--replace`. A partial table must not withdraw the consent of every other cell.

**Test.** `tests/product/test_restored_consent.py::test_unshare_with_tables_needs_replace`.
