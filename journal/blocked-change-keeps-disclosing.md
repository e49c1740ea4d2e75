# A blocked change keeps showing neighbours new channels

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** Its relaxed search is hard. Among eight crowded cells, the shown (cell, neighbour, channel) triples grew from 540 after 10 s to 561 after 8 minutes. They did not grow in 31 other instances.

**Cause.** The relaxed attempt is repeated about once a minute, and each is a new random search.

**Open.** It could pause until an epoch or a presence changes. That was not tried.

**Test.** `tests/core/test_inference_limits.py::test_blocked_change_shows_no_new_channels_after_its_first_minute`, an expected failure.
