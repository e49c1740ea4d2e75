# An intact store became `LOST` after its log overflowed

**Found** by a model. An agent was killed before it heard of its commit, missed over 8 MiB of log, and then had no channels
while a neighbour was offline.

**Cause.** The leader named the vote of the state in force only after a lost registry.

**Fix.** It names it after any gap, so the store applies that vote before it reports. A later summary no longer clears the vote's id.

**Test.** `tests/core/test_missed_epochs.py::test_store_applies_its_committed_vote_that_the_log_has_dropped`.
