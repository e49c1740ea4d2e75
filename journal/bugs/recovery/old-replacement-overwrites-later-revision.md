# An old disk overwrote a later revision

**Found by** the simulator: loss seed 9120002606 at 8f42f34 (P11, "revives removed terms").

**Symptom.** A disk saves a replacement as revision 3, which is not committed. The registry is lost, and an older disk commits another revision 2.
When the first disk is started again, its revision 3 goes into force, and no lost revision is reported. Any old store did the same after
revision numbers had restarted, and an unreported replacement did so without a lost registry.

**Cause.** Revisions of two disks were ordered by their numbers, and an unreported replacement counted as later than all.

**Fix.** Epochs order them. A revision that the store never saved, and that the registry dates after the store's last epoch, is lost whatever its number.
The exception is a replacement that was saved before any leader answered: the operator may have supplied it just now. A store keeps the identifiers
of 100 earlier revisions, so that an older backup's revision is not taken for another disk's.

**Cost.** After two disks of one member have run in turn, the operator supplies the document again.

**Test.** `tests/core/test_later_disks.py`, and `tests/core/test_repeated_disk_losses.py::test_replacement_on_an_old_disk_supersedes_no_later_revision_with_a_lower_number`.
