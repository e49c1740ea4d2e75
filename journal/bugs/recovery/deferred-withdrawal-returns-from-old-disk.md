# An old disk returns an acceptance that was withdrawn on a deferred link

Found by a model, in the simulator: one of 750 loss seeds with files without consent sections. A model traced it. It was not shown on real processes.

**Symptom.** After a restore of the registry, a withdraws an acceptance of the offline b, with which it has never had a link.
It then returns to a disk from before that, and forces a file without `accepted`. The acceptance binds, and the link is verified (P11).

**Cause.** Such a file takes the old store's acceptances until the neighbour's copy replaces them. A neighbour without a link normally answers `is_unlinked`, which drops them.
But b had reported to a recovering registry, which gave it an unverified link to each member that it names. It then answered that it did not know a's end, and the old entry stayed.

**Fix.** While its state is lost, a stores the peers of those acceptances that the registry's list of its neighbours lacks, if that state is from after the last recovery.
If such a peer had a state before its gap and returns no end, that counts as `is_unlinked`. A peer that holds an end still returns its entries.

**Cost.** An acceptance on a deferred link that a had not withdrawn becomes a request again, as it already did without a restore of the registry. It had not bound in the lost state.

**Open, if the withdrawal preceded the registry's restore.** In one execution a withdrew the acceptance in its last revision. In the other that revision kept it, the link then bound in an epoch that
the restore lost, and both disks went back. The registry and both stores are equal.

**Failed attempt.** Applying the rule to a state from before the recovery passed the expected failure, and dropped the acceptance in the second execution (`test_acceptance_that_bound_outlasts_old_disks_at_both_ends`).

**Test.** `tests/core/test_deferred_withdrawal.py`, where `test_old_disk_returns_no_deferred_acceptance_withdrawn_before_a_restore` is the expected failure. Seed 12400006497 is in `tests/simulator/test_partial_file_seeds.py`.
