# The page's form replaced a binding constraint

Found by a model.

**Symptom.** Reusing the name `k1` removed the constraint with another neighbour, and neither the preview nor the notice said so.

**Cause.** The form built a patch without looking at the saved constraints.

**Fix.** It refuses a saved name for other cells. For the same cells, the preview names the terms that it replaces.

**Test.** `tests/product/test_page_writes.py::test_form_replaces_no_constraint_silently`
