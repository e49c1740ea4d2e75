# Undoing the removal of a pending edit ends the accepted terms

- **Found by:** a model.
- **Symptom:** While nothing commits, a declarer edits an accepted constraint, removes it and adds it again with the edited terms. The accepted terms no longer bind. 0.5.0 passes.
- **Cause:** The new terms were compared only with those in force, and not with those that were removed.
- **Fix:** A removal stores the constraint's history until it is in force. Declaring any terms of that history continues it. `link/superseded.py` states the invariant. A what-if had ignored every undo, and could answer `fits` for a save that was then refuted. It now derives the same list.
- **Rejected:** Treating every reuse of the name as an undo. A removal and a new constraint in quick succession would then keep the removed terms.
- **Cost:** One row for each save that removes constraints. The first save after it is in force deletes it.
- **Test:** `tests/core/test_undone_removal.py::test_undone_removal_of_a_pending_edit_keeps_the_accepted_terms`, and the random sequences of `tests/core/test_terms_model.py`.
