# A link is verified one epoch before an old disk's replacement commits (open)

**Found by** loss seed 26, once 286034b3 stopped excusing unmarked old disks.

**Symptom.** After a restored registry, opc4 starts on an old disk and saves its latest document again. Epoch 21392 no longer lists opd2 as `unverified`, although the
old revision is still in force, on a channel that violates a lost constraint. Epoch 21393 commits the replacement 0.3 s later.

**Cause.** Not traced. It resembles [this one](link-verified-before-returned-acceptance.md). No fix was attempted.

**Test.** `tests/simulator/test_seeds.py::test_old_disk_lists_its_neighbour_until_the_replacement_is_in_force`
