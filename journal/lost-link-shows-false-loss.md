# An intact store reported a lost revision after its neighbour lost a disk

**Found** by the simulator (loss seed 12770000228). It broke P6.

**Symptom.** A member shared a cell with a neighbour that shared none. While it was offline, that neighbour replaced a lost disk, and then the registry was lost.
The member's agent reported a revision as lost that never existed, and took no part until its operator applied a document.

**Cause.** The neighbour had regained its state without the member's end, and answered that it held no link. That is also what a later disk's removal of the link leaves.

**Fix.** A lost state records, by peer, the epoch in which it was regained without that peer's end. Its copies give that as `admitted_epoch`, before which a missing link
shows nothing. The record ends once the end is known. One epoch for all peers was rejected: it would hide their real removals.

**Test.** `tests/core/test_unmarked_disks.py::test_link_that_a_neighbour_lost_with_its_disk_shows_no_lost_revision`, and the one after it.
