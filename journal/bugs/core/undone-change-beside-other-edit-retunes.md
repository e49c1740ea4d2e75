# A change that is undone together with another edit still commits after an outage

Found by a model. **Open.** No fix was tried.

**Symptom.** The change was saved before the session timed out. Its superseded revision commits first, and retunes two operators (P9).

**Cause.** [The agent leaves older attempts](undone-change-retunes-after-outage.md) only if the whole saved document equals the one in force. Leaving them in any case would discard a long search at every failover.

**Test.** `tests/core/test_changes_in_an_outage.py::test_change_that_is_undone_beside_another_edit_retunes_nothing` is expected to fail.
In `scripts/reproductions/history/`, `undone-change-beside-other-edit-retunes.py` shows it on real processes.
