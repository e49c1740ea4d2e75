# An idle agent answered 404 after other members' refutations

Found by a model.

**Symptom.** After 1,010 refutations of an unrelated operator, a connected agent had no result for an epoch that others had reported.

**Cause.** The leader keeps 2,000 changes of `refuted_count`, and sent an idle agent nothing.

**Fix.** The leader updates every connected agent after each 1,000 changes, at up to 12 KB each.

**Open.** An agent that is offline during 2,000 changes still lacks the epochs in which its own result did not change. A longer timeline was rejected by calculation: 100,000 changes are 1.2 MB for each member that returns.

**Test.** `tests/core/test_verdict_history.py::test_idle_agent_has_epochs_from_before_many_refutations`
