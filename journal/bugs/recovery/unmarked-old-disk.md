# An old disk that `restore` did not mark dropped or revived consent

**Found by** a review of the checkers (a model), as K3. Beside a restored or empty registry, an old copy of a data directory was taken for the latest.
Its repair of a link dropped a later acceptance, or revived a withdrawn one, and nothing named the lost revision.

**Cause.** Only a restored store compared the neighbours' copies of its ends. The copies had no date of their own, so after two recoveries an
outdated one looked later than an intact store.

**Fix.** A link records the epoch that last committed the other end. At a gap, a store keeps hashes of the ends that it holds or has voted for
(`core/agent/storage/held_ends.py`), and asks for the copy before any repair. Another end from an epoch that it never applied can only come from a later disk.
The agent then reports again, as a restored store. A whole document that the operator has saved meanwhile counts as its replacement; a first version asked for it twice (loss seeds 5101072 and 5101328).
A member that reports after a neighbour which it does not name now lists that neighbour too.

**Cost.** A row for each link during a recovery, and a round trip before a repair. An old disk that is detected pays what a restored one pays.

**Two further variants.** An old disk shared a cell again on a link that its lost revision had removed, because no copy existed. A neighbour that had no link in a later,
lost epoch now reveals it, unless the store voted for the removal. An old disk that followed a silently rolled-back registry looked later than the copy. That registry
skips the numbers of its lost epochs, so an epoch after the store's state that has no verdict now counts as never applied.

**After a commit under the rolled-back registry,** the store's state is later than the copy, and a lost removal was missed even without one. At each change of leader, a store now
keeps hashes of its stored votes' ends (`core/agent/storage/skipped_epochs.py`). A copy from a skipped epoch that matches none of them is from another disk.
The expected failure had built its later revision on the lost one, so that it lacked no entry. It now edits the old document.

**Limits.** [A link that 0.5.0 left unverified](recovered-states-conflict.md) has no epoch. A store keeps those hashes for its last 32 starts and changes of leader.
An intact store beside a neighbour's old disk can also have a later state and no verdict for the copy's epoch, after a gap or once that has expired.
A missing link counts only [if the neighbour can date its absence](lost-link-shows-false-loss.md).

**Test.** `tests/core/test_unmarked_disks.py`, and `tests/core/test_lost_entries.py::test_unmarked_old_disk_drops_no_consent_beside_a_restored_registry`.
