# A revision that was not in force vanished unnoticed with its disk

**Found** by a model, in the docs.

**Cause.** The leader stored a saved revision's number only after 0.5 s, and dropped it in a recovery or removal.

**Fix.** It stores the number in the step that takes it, and [keeps it](restore-after-revoke-hides-lost-revisions.md) through both.

**Cost.** One more registry write for a change whose vote arrives in a later step than its `Sync`. The latency was not measured.

**Open, and no fix is possible.** In one execution a cut-off agent acknowledges a save, as P4 requires. In the other it saves nothing. No message
arrives in either, and then the disk is lost. An agent that is cut off from the coordinator alone could tell its neighbours. That was not built: they would learn of private edits.

**Test.** `tests/core/test_lost_histories.py::test_revision_that_the_leader_has_heard_of_is_named_after_a_failover_and_a_lost_disk`.
`test_revision_that_was_saved_in_a_partition_is_named_after_its_disk_is_lost` is the expected failure.
