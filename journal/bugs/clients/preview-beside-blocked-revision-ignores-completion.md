# A preview behind a blocked revision ignores a deferred constraint that it releases

Found by a model. **Open.** No fix was tried.

**Symptom.** It says that no cell would move, and one moves after the save (A16).

**Cause.** [The warning](preview-ignores-released-completion.md) reads `excluded` of the latest result, which a pending result lacks.

**Test.** `tests/product/test_previews.py::test_preview_behind_a_blocked_revision_names_a_released_deferral` is expected to fail.
In `scripts/reproductions/history/`, `preview-beside-blocked-revision-ignores-completion.py` shows it on real processes.
