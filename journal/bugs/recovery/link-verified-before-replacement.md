# A link was verified before an old disk's replacement committed

**Found by** loss seed 26, once 286034b3 stopped excusing unmarked old disks.

**Symptom.** After a restored registry, opc4 started on an old disk and saved its latest document again. Epoch 21392 no longer listed opd2 as `unverified`, although the
old revision was still in force, on a channel that violated a lost constraint. While such a replacement was blocked, the neighbour stayed `solved`.

**Cause.** The neighbour's copy was compared with the saved revision, but a repair verifies the link under the revision in force.

**Fix.** The agent marks its end in each earlier revision that lacks a constraint, an acceptance or standing consent of the copy, if the saved revision changes that end
(`core/agent/outdated_ends.py`). The mark is part of the declaration, so both ends list the link, across restarts, until an epoch commits an unmarked revision.
Withholding the link from repairs was rejected: it would pin the neighbour's cells for as long as the replacement is undecided.

**Cost.** The neighbour is `incomplete` meanwhile. A neighbour on 0.5.0 ignores the mark. Both checkers of P6 now allow that listing, and only for such a lost entry.

**Test.** `tests/core/test_outdated_ends.py`, and seed 26 in `tests/simulator/test_seeds.py::test_promises_hold_when_disks_and_registries_are_lost_together`.
`scripts/reproductions/history/neighbour-solved-beside-blocked-replacement.py` shows it on real processes.
