# A replacement on an old disk overwrites a later revision (open)

**Found by** the simulator: loss seed 9120002606 at 8f42f34 (P11, "revives removed terms").

**Symptom.** A disk saves a replacement as revision 3, which is not committed. The registry is lost, and an older disk commits another revision 2.
When the first disk is started again, its revision 3 goes into force, and no lost revision is reported.

**Cause.** `_check_revisions` takes every missing revision with a number below `header.replacement` for one that the replacement superseded.
Numbers repeat after a lost registry and disk.

**Not fixed, and no fix was attempted.** Comparing the revision's epoch with `replacement_epoch` is left to try. It must not void a replacement
after a delayed message of the lost disk, which the registry also dates later.

**Test.** `tests/core/test_repeated_disk_losses.py::test_replacement_on_an_old_disk_supersedes_no_later_revision_with_a_lower_number`.
