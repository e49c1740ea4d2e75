# The page ignored a write during another

Found by a model.

**Symptom.** A second Accept or Decline did nothing, without a notice.

**Cause.** `runWrite` returned while a write ran.

**Fix.** Writes are queued. Only a repeat of a pending one is dropped.

**Test.** `tests/product/test_page_writes.py::test_second_write_waits_for_the_first`
