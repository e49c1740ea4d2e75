# A save retunes a neighbour although its what-if said `fits`

**Found** in the project's own journal ([replaced-stores.md](replaced-stores.md)), and reproduced in process.

**Trigger.** The agent restarts between the two. In the test, the declarer was offline during the what-if and returned before the save.

**Cause.** The answer's channels are kept only in memory, and the save's own search can find others.

**Open.** It needs a new row in the store.

**Test.** `tests/core/test_outage_limits.py::test_save_after_a_restart_retunes_no_neighbour_if_its_what_if_fits`, an expected failure.
