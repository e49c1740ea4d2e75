# Epoch numbers repeated after a clock correction and a restore

**Found by** the `leads` tester (a model). One start with the clock an hour ahead, a lost disk and a restore made ten numbers be
decided twice.

**Cause.** The offset between the clock and the epochs was stored only in the lost registry.

**Fix.** Every recovery continues at least 10^12 above the floor of the clock. That exceeds the epochs of a clock that
was up to 31 years ahead. A first version counted microseconds, and [locked members out](recovery-with-fast-clock-locks-out-members.md).

**Cost.** Epoch numbers have 13 digits after a recovery. An unnoticed rollback to a snapshot from before a recovery now
gives lower numbers, though no repeated ones, until a member that knows a later epoch connects.

**Why not both.** Take a restore at time t, once after a start whose clock read t + 1 h, and once without. The coordinator cannot
tell them apart, so the restore's floor must exceed the ordinary floor of t + 1 h. An unnoticed rollback a minute later looks like
an ordinary start, whose floor is then below the restore's. One of the two must go back, and the documented procedure is the one
that is protected. A clock that is ahead during a recovery, followed by a second loss within that error, also remains.

**Test.** `tests/coordinator/test_lost_membership.py::test_epochs_continue_above_the_lost_ones`. The expected failure
`test_epochs_grow_after_a_silent_rollback_to_before_a_restore` shows the cost, and
`tests/coordinator/test_repeated_recovery.py::test_epochs_grow_after_a_recovery_with_a_fast_clock_is_lost` what remains.
