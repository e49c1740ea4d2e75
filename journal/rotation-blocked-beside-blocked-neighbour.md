# A rotation stayed blocked on an offline hub that it did not need

Found by the `history5` tester (a model).

**Symptom.** Three operators rotated their channels, which fitted the offline hub's. They stayed `blocked` because a neighbour had an unrelated change that did need the hub.

**Cause.** Blocked neighbours were tried together only in pairs and as a whole component.

**Fix.** Every connected subgroup of up to eight gets a turn, the smallest first, eight every 4 s. That costs up to two attempts a second for each component of four or more blocked neighbours, which can disclose more channels. The `search7` tester (a model) counted 4,535 joint attempts in seven minutes for 60 blocked changes, instead of 590. In a large component, a turn comes late: beside 12 blocked neighbours, one rotation took 257 s, and one with 40 ms of delay was still blocked at 400 s. A rotation of more than eight is still tried only through its proofs.

**Test.** `tests/core/test_blocked_subgroups.py`
