# An outdated copy of a revocation removed a readmitted member

**Found by** a model. After `revoke`, `invite --replace`, `join` and the loss of the coordinator's disk, an
unrelated agent returned the old revocation first. A neighbour was then `solved` on the offline member's channel.

**Cause.** The leader executed a merged odd generation as a new removal. Its reset dropped the links, and the later generation
could not undo that.

**Fix.** A copy announces no reset (`core/leader/removals.py`). The name counts as absent while no readmission is known, and a
neighbour's link is dropped only when that neighbour reports it, after it has returned its own revocations. Each revocation also
carries the epoch of the last removal. A link that a neighbour held in a lost epoch after that one shows a readmission, also if
the neighbour has lost its `revocations.json`. A copy that removes a member in force shows that the registry is behind, and starts
a recovery.

**Rejected.** Letting a copy only refuse the certificate would pin a revoked member's neighbours after every restore.

**Cost.** The registry table `removal`, the replica's file `membership.json`, and trailing fields in four messages. An agent of
0.5.0 drops the new fields, so it exchanges the whole list at each connection. After a loss, a neighbour that missed a removal
whose only copies are from 0.5.0 lists the name as `unverified` until `revoke` is repeated.

**Test.** `tests/coordinator/test_lost_membership.py::test_outdated_revocation_takes_no_member_out_of_force`, and
`test_current_revocation_frees_a_neighbour_that_missed_it` for the opposite.
