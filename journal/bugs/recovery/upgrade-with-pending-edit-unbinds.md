# An edit that committed after the upgrade ended accepted terms

Found by a model.

**Symptom.** 0.5.0 saved the edit. Once it was in force on 0.6.0, nothing bound.

**Cause.** The upgrade adopted only the terms that bound in place of declared ones.

**Fix.** Later stored revisions also adopt the declared terms of the end in force.

**Test.** `tests/core/test_retained_terms.py::test_edit_that_commits_after_the_upgrade_ends_no_accepted_terms`
