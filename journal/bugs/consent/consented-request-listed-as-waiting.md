# `get requests` listed a constraint that had saved consent

Found by a model.

**Symptom.** Behind a refuted revision, `get neighbour-constraints` said `standing` or `mirrored`, `get requests` said `waiting`, and `accept` found nothing.

**Cause.** The requests were filtered by the saved `accepted` and `declined` alone.

**Fix.** Both listings bind the saved declaration.

**Test.** `tests/product/test_outdated_input.py`
