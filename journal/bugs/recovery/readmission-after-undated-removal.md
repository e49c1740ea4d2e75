# A change is `blocked` by a readmitted member that has no channels

**Found** in the project's own journal ([readmission-after-restore-blocks-neighbour.md](readmission-after-restore-blocks-neighbour.md)), and reproduced in process.

**Trigger.** The registry is lost, its backup predates the revocation, only copies of 0.5.0 know that revocation, and the neighbour was offline for it. It lasts until the member has a document, or `revoke` is repeated.

**Cause.** Those copies lack the removal's epoch, so the neighbour's link may be from a lost readmission.

**Fix.** The restored registry lacks the removal, so each of its epochs precedes it. A link that the neighbour held in one of them is dropped, unless an earlier recovery took that link from a lost history (`is_removed_link`).

**Open, if the neighbour applied an epoch after the backup.** In one execution it does so, goes offline, and the member is revoked. In the other the member is revoked and readmitted, links again in that epoch, and goes offline, and then
the replica's copy returns to the revocation and the neighbour loses its own. Under 0.5.0 nothing dates the link or the removal, so all remaining state is equal. Dropping the link would leave the second's channels unprotected.

**Test.** `tests/coordinator/test_undated_removal.py::test_readmission_revives_no_link_if_only_a_copy_of_0_5_0_knows_the_removal`, whose case with a later epoch is an expected failure. The test after it has the second execution.
