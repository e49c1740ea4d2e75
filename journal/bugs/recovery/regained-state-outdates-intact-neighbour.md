# An intact store reported a lost revision beside a regained state

**Found by** a model that reviewed the checkers, in loss seed 12300000039.

**Symptom.** An intact member reported a lost revision that never existed, and stopped answering.

**Cause.** Its neighbour had lost its disk beside a restored registry that did not know their link, and had regained a state without it. After a further loss of the registry,
the missing link looked like a removal by a later disk of the intact member.

**Fix.** A state that is regained from a recovered record counts as a new admission, which says nothing about earlier links.

**Test.** `tests/core/test_unmarked_disks.py::test_intact_disk_is_not_old_beside_a_regained_state_that_lacks_their_link`
