# An acceptance is lost with both neighbours' disks

**Found by** the `tools3` tester (a model), in one run under load. Both ends lost their disks before either had recovered. The constraint was then unbound.

**Cause.** Only the two ends store an acceptance, and the applied file had none.

**Open.** Whether the operator accepted that constraint or gave other consent, the disks and files are the same afterwards. The registry's fingerprint shows at most
that something differed. The declarer is `incomplete`, and the constraint is a request again.

**Test.** `tests/core/test_lost_entries.py::test_acceptance_returns_after_both_neighbours_lose_their_disks`.
