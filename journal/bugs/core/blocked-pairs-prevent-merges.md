# Blocked joint attempts kept the searches of a whole network apart

**Found** in chaos run 14100000009, by the leader's status and a log of its blocked joint attempts.

**Symptom.** A hub had lost its disk, and its replacement was among 14 undecided changes. Seven attempts over all 200 operators shared three busy processes,
and were never merged. One epoch was decided in six minutes.

**Cause.** A joint attempt that a fixed member blocks limits later merges to half of its changes. During the faults, blocked neighbours had been tried in dozens of pairs,
and no two changes of such a pair could merge until the hub had a state again. The hub's own change competed with them all.

**Fix.** The limit does not apply to a merge that includes the searching change of each remaining blocker, since an initiator is not fixed. Those changes are added to a merge first.

**Cost.** An undecidable replacement makes that joint attempt undecidable. The other changes then depend on their own attempts, as beside any undecidable change.

**Test.** `tests/core/test_merges.py::test_bisected_attempts_merge_with_the_change_of_their_blocker`. The chaos runs [still miss their timeout at times](../recovery/small-operators-miss-recovery-timeout.md).
