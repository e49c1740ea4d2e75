# A store that had failed its checksum answered for past epochs

Found by the `copies` tester (a model).

**Symptom.** After a flipped bit in the history and the replacement of the document, `?epoch=N` gave another channel than before.

**Cause.** The freeze distrusted only the document, and its commit gave all other rows a valid checksum.

**Fix.** The freeze deletes the past results, so those epochs get 404. The cost is that a damaged store without a mirror also loses its intact results and its list of retunings, because the sum does not say which row is wrong. A backup returns them.

**Test.** `tests/product/test_untrusted_rows.py::test_damaged_store_gives_no_past_result`.
