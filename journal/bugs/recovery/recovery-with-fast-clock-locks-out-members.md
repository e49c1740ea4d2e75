# After a recovery with a fast clock, the next restore ignored every member

**Found by** a model. With a clock 60 days ahead, every member stayed `connecting`.

**Cause.** A leader ignores a member whose epoch is over 2^42 above its own floor. The recovery floor counted microseconds, so that
was 51 days. By the same arithmetic, a leader of 0.5.0 refused every recovery epoch of a cooperative older than 40 days.

**Fix.** The recovery floor is the ordinary one plus a lead, which grows with the square root of the age from 10^12 to at most
3 * 10^12. Either release accepts it at any age, with a clock that was up to 44 years ahead.

**Rejected.** A constant lead repeats numbers if a clock is corrected between two recoveries. Adding one to the stored offset at
each recovery has no bound, and goes back after an older backup. No floor above the ordinary one avoids the cost in
[epoch-repeats-after-clock-correction](../coordinator/epoch-repeats-after-clock-correction.md).

**Cost.** Between two recoveries, the clock error that is covered is about 100 times the time between them in a cooperative of one
day, and 5 times after a year, instead of 1,000 times.

**Test.** `tests/coordinator/test_repeated_recovery.py::test_every_leader_accepts_the_epochs_of_a_lost_recovery`.
