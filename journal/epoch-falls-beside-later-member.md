# Epochs fall although a member with a later one connects within 4 s (open)

Found by the `tools7` tester (a model). It is a variant of the known unnoticed snapshot.

**Symptom.** The coordinator's first disk returns after a recovery on a second one, where birch had joined. alder connects first, and reports a lower epoch than birch has.

**Cause.** The leader waits only for the members in its own registry. It also does not notice that a parent of its directory was moved.

**Not fixed.** Waiting 4 s in every start was rejected by reading: it delays every restart, and a member that connects in the fifth second still shows the bug.

**Test.** `tests/coordinator/test_snapshot_epochs.py::test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk[True]`, an expected failure.
