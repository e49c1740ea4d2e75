# An outdated document was exported as the latest

**Found by** a model. With lost revisions, `get document` exited with 0, and `?in_force=true` returned an empty document.

**Cause.** Neither looked at the loss.

**Fix.** The command still prints the store's document, which the operator may need for a repair, but names the loss and exits with 4. The request gets 503.

**Test.** `tests/product/test_write_guards.py::test_store_that_lost_revisions_does_not_export_its_document_as_the_latest`.
