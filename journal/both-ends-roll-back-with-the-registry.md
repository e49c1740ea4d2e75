# Both ends of a link roll back with the registry

Found by the `backups` reviewer (a model), in a caveat of the docs.

**Symptom.** Against P4 and P12, a member that was told to use channel 3 is `solved` on its earlier revision and channel 1, and no lost revision is named.

**Cause.** Only the two disks and the registry had that state. A third member knows that epochs were lost, and not whose they were.

**Fix.** None: it is open. The remaining disks are the same if the lost epoch was a nightly run, after which O7 requires that both keep their channels.

**Test.** `tests/core/test_documented_limits.py::test_channel_stays_protected_if_both_ends_roll_back_with_the_registry`
