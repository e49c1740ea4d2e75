# A removed constraint bound again under its reused name

**Found by** a model. A new constraint with the name of a removed one was refuted by the removed terms.

**Cause.** Nothing told an edit from a new constraint.

**Fix.** A removal clears the constraint's [list of superseded terms](accepted-terms-bind-without-consent.md). So does a replacement of lost revisions, until a copy returns it.

**Test.** `tests/core/test_superseded_terms.py::test_removed_terms_do_not_bind_when_the_name_is_used_again`.
