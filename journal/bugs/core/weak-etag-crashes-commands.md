# A weak ETag ended every writing command in a traceback

Found by a model.

**Symptom.** Behind a proxy that compresses replies, `get_document` raised `ValueError`.

**Cause.** It did not expect the prefix `W/`.

**Fix.** It accepts the prefix, and gives a clear error for any other ETag.

**Cost.** None.

**Test.** In `tests/product/test_foreign_replies.py`: `test_weak_etag_gives_the_revision`.
