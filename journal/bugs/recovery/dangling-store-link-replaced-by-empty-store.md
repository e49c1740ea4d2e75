# An agent replaced a link to an unmounted store

Found by a model.

**Symptom.** After one start without that disk, the intact store counted as lost (B3).

**Cause.** A dangling symbolic link counted as no file.

**Fix.** The agent refuses to start, and names the remedies. `restore` follows the link too, so the link of a lost disk is deleted first.

**Test.** `tests/product/test_replaced_directory.py::test_link_to_a_missing_store_is_kept`
