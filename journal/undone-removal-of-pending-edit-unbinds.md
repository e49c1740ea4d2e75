# Undoing the removal of a pending edit ends the accepted terms

- **Found by:** the `core4` tester (a model).
- **Symptom:** While nothing commits, a declarer edits an accepted constraint, removes it and adds it again with the edited terms. The accepted terms no longer bind. 0.5.0 passes.
- **Cause:** The new terms were compared only with those in force, and not with those that were removed.
- **Fix:** None yet. The test is an expected failure.
- **Test:** `tests/core/test_undone_removal.py::test_undone_removal_of_a_pending_edit_keeps_the_accepted_terms`
