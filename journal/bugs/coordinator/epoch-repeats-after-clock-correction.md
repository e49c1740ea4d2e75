# Epoch numbers repeated after a clock correction and a restore

**Found by** a model. One start with the clock an hour ahead, a lost disk and a restore made ten numbers be
decided twice.

**Cause.** The offset between the clock and the epochs was stored only in the lost registry.

**Fix.** A recovery continues at least 10^12 above the floor of the clock, unless the replica's own `last-epoch` has reached the registry's epoch
and no lost epoch is known to exceed that floor. The lead exceeds the epochs of a clock that was up to 31 years ahead.

**Failed attempts.** A first version counted microseconds, and [locked members out](../recovery/recovery-with-fast-clock-locks-out-members.md). A second took the lead
in every recovery. Any later rollback to an earlier snapshot then gave lower numbers, which 0.5.0 did not.

Two more tried to remove the cost below. One took the lead only if a member or the marker showed a higher epoch, and one gave it to every term.
Each passed `test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk`, and failed three cases of a restore after a fast clock.

**Cost.** Epoch numbers have 13 digits after a recovery on a lost, copied or renamed directory. An unnoticed rollback to a snapshot from before such a recovery
decides lower numbers, though no repeated ones, until a member that knows a later epoch connects. 0.5.0 did not. Two further fixes narrow that.

- An old directory that is moved back can be told from a snapshot: a rename updates its change time alone. It now starts a recovery, as does any other rename or a `chmod` of a stopped coordinator's directory.
- A replica that has followed no leader since its start answers no member until all have connected, or for 4 s. A running agent redials within 3 s, so it reveals the rollback before another can report a lower number.
  After a coordinator's restart beside an offline member, reads wait for up to 4 s, as commits already did.

**Why not both.** Take a restore on a lost disk at time t, once after a start whose clock read t + 1 h, and once without. The coordinator cannot
tell them apart, so the restore's floor must exceed the ordinary floor of t + 1 h. An unnoticed rollback a minute later looks like
an ordinary start, whose floor is then below the restore's. One of the two must go back, and the documented procedure is the one
that is protected. A clock that is ahead during a recovery, followed by a second loss within that error, also remains. So does a
snapshot from before the fast clock, if `restore` then gets a backup that is no newer than it.

The variant that is kept does less harm. It repeats no number, and needs both a lost directory and an undocumented rollback. Every member that has applied an epoch since
the recovery reveals the rollback when it connects, and reports no lower number. The others can see one only if no such member connects in the first 4 s. `cooperative status` shows one until the first does.

**Test.** `tests/coordinator/test_lost_membership.py::test_epochs_continue_above_the_lost_ones`, `test_epochs_grow_after_a_silent_rollback_to_before_a_restore` and
`tests/coordinator/test_snapshot_epochs.py`. The expected failure `tests/coordinator/test_repeated_recovery.py::test_epochs_grow_after_a_recovery_with_a_fast_clock_is_lost` and the case of a snapshot in `test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk` show what remains.
