# An old disk returns an acceptance that was withdrawn on a deferred link

Found by `reviewer4` (a model), in the simulator: one of 750 loss seeds with files without consent sections. It was not shown on real processes.

**Symptom.** An operator loses its disk beside a lost registry, and commits a document without its acceptance while the link to the declarer is deferred.
It then returns to a disk from before that, and forces a file without `accepted`. The acceptance binds again, and the link is verified (P11).

**Cause.** Probably that only the lost disk had the withdrawal: the old disk and the declarer both hold the acceptance. It was not traced.

**Open.** No fix was tried, for lack of time. A scripted history with those steps did not show it, whether the file was forced or not, so a further condition is unknown.

**Test.** `tests/simulator/test_partial_file_seeds.py::test_old_disk_returns_no_acceptance_that_was_withdrawn_on_a_deferred_link`, an expected failure. A change of timing can make its seed pass without a fix.
