# A disk from before the first commit drops consent unnoticed (open)

**Found by** the simulator: loss seed 15210000074 (P12, "drops the consent").

**Symptom.** A member shares a cell in revision 2. Its disk returns to a snapshot without `restore`, which has revision 1 saved and nothing in force, and the registry is lost.
Revision 1 comes into force, no loss is reported, and the neighbour's next constraint on that cell is unbound. The neighbour's result lists it.

**Cause.** A store without a state looks like that of a new member, so it compares no neighbour's copy. With `restore`, or with an intact registry, the loss is reported.

**Tried.** Every store that starts with a saved revision and no state beside a recovering registry was treated as restored. That reported this loss.
But an intact member whose only revision is refuted is in the same state, and a restored member then stayed `incomplete`
(`test_restored_member_is_solved_beside_a_member_whose_only_revision_is_refuted`). The change was dropped. The neighbour's copy tells the two apart, so a narrower fix may exist.

**Test.** `tests/core/test_disk_before_first_commit.py`, a strict expected failure with two passing controls.

**Variant.** The snapshot's revision may also have an acceptance that the later ones lack, which then returns (seed 15111000120 with files without consent sections, traced by a model, a model).
`test_disk_from_before_the_first_commit_drops_no_withdrawal` in `tests/core/test_snapshot_acceptances.py` is its expected failure.
