# An epoch that a full disk reported is 404 after a lost registry

**Found** by the simulator (loss seed 7100000070). No channel changes, and no answer is contradicted.

**Cause.** The agent gave the epoch from memory, so only the registry's log held it.

**Fix.** A running process hands those results to each new core, which stores the last 1,000 with its next write. They answer where the log has no result, and expire with the history; at first they outlasted it (loss seeds 5102355 and 11000000960,
fault seeds 9300120, 11100000933 and 11100001560).

**Open, if the process also ends before a write succeeds.** Answering 503 for every epoch that is not on disk is one line. It failed the three tests of reads from memory, and one of a long poll. An
operator with a full disk would have no confirmed result from the next unrelated epoch on, although the docs of 0.5.0 promise one. It was not kept.
Once the agent has restarted, no other fix exists: two executions whose lost epochs differ leave equal disks.
Answering only what the stored rows reproduce is the same rule, because they reproduce no later epoch once the registry is lost. It would replace a 404 after three faults,
which contradicts no answer, by a 503 for the latest epoch after one.

Neither the simulator nor the history checker excuses this any longer. Loss seeds 14300001568, 14300002844 and 15103000250 have this cause: in each, the agent reports an epoch from a full disk, stops before a write succeeds, and returns to a lost registry.

**Test.** `tests/core/test_lost_histories.py::test_running_agent_keeps_the_epoch_that_its_full_disk_reported`, and the last in `tests/agent/test_fsync_failure.py`.
`test_epoch_that_a_full_disk_reported_outlasts_a_lost_registry` is the expected failure.
