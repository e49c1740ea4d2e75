# An intact store reported a lost revision after its neighbour lost a disk

**Found** by the simulator (loss seed 12770000228), and on real processes by a model. A regression against 0.5.0, which broke P4 and P6.

**Symptom.** A member shared a cell with a neighbour. While it was offline, that neighbour started on an empty or old disk, and then the registry was lost.
The member's agent reported a revision as lost that never existed, and took no part until its operator applied a document.

**Cause.** The neighbour lacked the member's end, and answered that it held no link, with the last epoch that it had applied. That is also what a later disk's removal of the link leaves.

**First attempt.** A lost state recorded the peers whose ends it had not regained. That left 48 of 52 false reports in a matrix of 280 histories: all with an old disk or a backup.

**Fix.** A store dates the absence of each link (`core/agent/storage/unlinked_epochs.py`), and its copies carry that date. Only two events set it: the store drops the link,
or a registry that has not been recovered since the member's state lists its neighbours without that peer. An upgraded store starts with its last epoch on 0.5.0.
An absence from before the receiver's last epoch shows nothing. The matrix then had no false report.

**Cost.** A row for each former neighbour. If both disks are old, the neighbour's predates their link, and the registry is lost twice, a lost removal of the link now stays unnoticed,
as it does after one loss. Every surviving store then equals that of an execution without the removal.

**Open.** That unnoticed removal shares the cell again. `test_lost_link_removal_is_reported_after_two_old_disks_and_registry_losses` in `tests/core/test_recovery_limits.py` is the expected failure.
No rule can report it and spare the intact store. `a` shares a cell with `b`, and its disk is copied. In one execution `a` stops. In the other it unshares, stops, and gets the copy.
`b` then returns to a disk from before the link, and the registry is lost. `a` has the same disk in both, and so has `b`. Only those three ever held the removal.

**Limits.** A neighbour on 0.5.0 reports no missing link, so it shows neither a removal nor a false loss (`test_intact_member_lacks_no_revision_beside_an_unlinked_0_5_0`).
A registry that was silently rolled back may list too few neighbours for a state that was committed after that. [A recovered one](recovered-registry-omits-offline-neighbour.md) says which it may lack.

**Test.** `tests/core/test_unlinked_copies.py`, `tests/core/test_unmarked_disks.py::test_link_that_a_neighbour_lost_with_its_disk_shows_no_lost_revision` and the one after it.
`scripts/reproductions/history/intact-member-told-lost-beside-recovered-neighbour.py` shows it on real processes.
