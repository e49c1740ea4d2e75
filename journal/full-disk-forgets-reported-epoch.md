# An epoch that a full disk reported is 404 after a lost registry (open)

**Found** by the simulator (loss seed 7100000070). No channel changes, and no answer is contradicted.

**Cause.** The agent gave the epoch from memory, so only the registry's log held it.

**Attempt.** Answering 503 for every epoch that is not on disk is one line. It failed the three tests of reads from memory, and one of a long poll. An
operator with a full disk would have no confirmed result from the next unrelated epoch on, although the docs of 0.5.0 promise one. It was not kept.
Once the agent has restarted, no other fix exists: two executions whose lost epochs differ leave equal disks. A running process could keep
those results in memory, which was not built.

Neither the simulator nor the history checker excuses this any longer.

**Test.** `tests/core/test_lost_histories.py::test_epoch_that_a_full_disk_reported_outlasts_a_lost_registry`, an expected failure.
