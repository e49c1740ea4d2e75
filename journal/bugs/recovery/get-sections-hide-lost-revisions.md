# `get cells` hid lost revisions

Found by a model.

**Symptom.** It printed an old backup's cells, and exited with 0.

**Cause.** Only `get document` checked for lost revisions.

**Fix.** Every section does, and exits with 4.

**Test.** `tests/product/test_lost_disk.py::test_every_section_of_an_outdated_document_says_so`
