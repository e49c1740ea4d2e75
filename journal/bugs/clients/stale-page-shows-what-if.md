# A stale page kept a what-if's verdict

Found by a model.

**Symptom.** Below "No answer", the page still showed "fits as things are" and an assigned channel.

**Cause.** That section ignored `isStale`.

**Fix.** It is empty while the page is stale.

**Test.** `tests/product/test_page_writes.py::test_stale_page_shows_no_what_if_verdict`
