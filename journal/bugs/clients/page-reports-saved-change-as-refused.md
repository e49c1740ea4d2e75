# The page reported a saved change as refused

Found by a model.

**Symptom.** After one lost response, a saved and solved change "was refused".

**Cause.** The browser repeated the request, whose signature was used. The page signed it again without an idempotency key, and got 412.

**Fix.** Every write has a key. An error after a refused signature reads "is not confirmed", which also covers the cooperative's Cancel.

**Test.** `tests/product/test_page_writes.py::test_write_that_the_browser_repeats_is_saved_once`
