# A rotation stayed blocked on an offline hub that it did not need

Found by the `history5` tester (a model).

**Symptom.** Three operators rotated their channels, which fitted the offline hub's. They stayed `blocked` because a neighbour had an unrelated change that did need the hub.

**Cause.** Blocked neighbours were tried together only in pairs and as a whole component.

**Fix.** Every connected subgroup of up to eight gets a turn, the smallest first, eight every 4 s. That costs up to two attempts a second for each component of four or more blocked neighbours, which can disclose more channels. In a large component, a large subgroup's turn comes late. A rotation of more than eight is still tried only through its proofs.

**Test.** `tests/core/test_blocked_subgroups.py`
