# A removal that was undone in an outage came into force

Found by a model.

**Symptom.** A constraint was removed and declared again while the coordinator was down. The removal committed, and a refuted neighbour took the locked channel.

**Cause.** That of [the undone change](../core/undone-change-retunes-after-outage.md).

**Fix.** The same. A removal that was voted before the outage may still commit, because the agent cannot know whether it already has.

**Test.** `tests/core/test_changes_in_an_outage.py::test_change_that_is_undone_in_an_outage_retunes_nothing`
