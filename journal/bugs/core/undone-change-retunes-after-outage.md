# A change that was undone in an outage still retuned two cells

Found by a model.

**Symptom.** The superseded revision committed first when the coordinator returned (P9).

**Cause.** Both revisions were searched during the outage, and the leader commits the oldest vote first.

**Fix.** [A change starts no attempt without a session](../consent/cut-off-acceptor-moves.md), so only the latest revision is searched. A model then showed the same with a change from before the session timed out. Without a session, an agent therefore also leaves its older attempts once the saved document equals the one in force.

**Test.** `tests/core/test_changes_in_an_outage.py::test_change_that_is_undone_in_an_outage_retunes_nothing`
