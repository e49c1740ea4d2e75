# A participant's crash can repeat a whole refutation

**Found** in the project's own journal ([design-review.md](design-review.md)), and reproduced in process.

**Trigger.** It crashes late in the search. In a simulated refutation of 9 s, 5 of 8 crashes from the sixth second on made it 18 to 19 s, and none of 14 earlier ones did.

**Cause.** The audit fails on a nogood that was sent before its row was stored. Rows are stored once a second.

**Open.** Storing each row first would put an fsync before every nogood. A prototype in the simulator synced each step that logs a nogood, from a search's second second on, and sent its frames afterwards.
It passed the test, with 217 fsyncs instead of 89 in one refutation without a crash. It was not built for the real driver, and its cost on hard searches is not measured.

**Test.** `tests/core/test_outage_limits.py::test_restart_of_a_participant_does_not_repeat_a_refutation`, an expected failure.
