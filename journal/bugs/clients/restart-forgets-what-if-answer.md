# A save retunes a neighbour although its what-if said `fits`

**Found** in the project's own journal ([replaced-stores.md](../../decisions/replaced-stores.md)), and reproduced in process.

**Trigger.** The agent restarts between the two. In the test, the declarer was offline during the what-if and returned before the save.

**Cause.** The answer's channels were kept only in memory, and the save's own search can find others.

**Fix.** One row holds the last 16 answers, and a digest of the links and channels on which they hold. Cost: a new answer `fits` takes one fsync.

**Test.** `tests/core/test_outage_limits.py::test_save_after_a_restart_retunes_no_neighbour_if_its_what_if_fits`.
