# The polls of `watch` showed whether a band plan hit a private cell

Found by the `privacy` tester (a model), on real processes.

**Symptom.** The leader received 4 messages after a plan that withdrew the cell's channel, and otherwise 5. Five plans gave the channel.

**Cause.** A changed result refreshed the status at once, and the status decided when the next poll began.

**Fix.** Only the periodic refresh decides that. The status after a changed result serves the output alone.

**Test.** `test_polls_of_watch_do_not_depend_on_a_private_change` in `tests/product/test_private_polls.py`.
