# A blocked change kept showing neighbours new channels

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** Its relaxed search is hard. Among eight crowded cells, the shown (cell, neighbour, channel) triples grew from 540 after 10 s to 561 after 8 minutes. They did not grow in 31 other instances.

**Cause.** The relaxed attempt was repeated about once a minute, and each was a new random search. So were the joint relaxed attempts and the relaxed repairs.

**Fix.** A relaxed search only serves to refute, and cannot while its last solution holds. The leader keeps that solution's votes, and tests them with the commit rule.
Each `Update` lists the revisions whose solutions hold, and their owner starts no relaxed attempt. The leader opens no joint one either.
A stale vote, a new band plan, or the return of a member that the solution does not fit ends that.

**Rejected on reading.** A pause until the next epoch would end within seconds in a large cooperative. The owner alone cannot tell which epochs matter, because it does not know the voters.

**Cost.** The leader holds one set of votes for each blocked revision. A new leader has none, so a failover repeats the search once. A leader or owner of 0.5.0 repeats it as before.
The ordinary retries are unchanged: their values would be committed, and nobody knows all the participants whose commits could unblock them.

**Tests.** `tests/core/test_inference_limits.py::test_blocked_change_shows_no_new_channels_after_its_first_minute` and `tests/core/test_relaxed_solutions.py`.
`test_an_hour_of_relaxed_attempts_shows_no_more_channels_than_the_first` required 30 to 65 relaxed attempts, and now requires exactly one.
