# A change is `blocked` by a readmitted member that has no channels

**Found** in the project's own journal ([readmission-after-restore-blocks-neighbour.md](readmission-after-restore-blocks-neighbour.md)), and reproduced in process.

**Trigger.** The registry is lost, its backup predates the revocation, only copies of 0.5.0 know that revocation, and the neighbour was offline for it. It lasts until the member has a document, or `revoke` is repeated.

**Cause.** Those copies lack the removal's epoch, so the neighbour's link may be from a lost readmission.

**Open.** Dropping the link could leave channels on the air unprotected.

**Test.** `tests/coordinator/test_undated_removal.py::test_readmission_revives_no_link_if_only_a_copy_of_0_5_0_knows_the_removal`, an expected failure.
