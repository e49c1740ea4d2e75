# A rotation stayed blocked on an offline hub that it did not need

Found by a model.

**Symptom.** Three operators rotated their channels, which fitted the offline hub's. They stayed `blocked` because a neighbour had an unrelated change that did need the hub.

**Cause.** Blocked neighbours were tried together only in pairs and as a whole component.

**Fix.** Every connected subgroup of up to eight gets a turn, the smallest first, eight every 4 s. That costs up to two attempts a second for each component of four or more blocked neighbours, which can disclose more channels. A model counted 4,535 joint attempts in seven minutes for 60 blocked changes, instead of 590.

**Late turns.** That model also found that a turn comes late in a large component: beside 12 blocked neighbours, one rotation took 257 s, and one with 40 ms of delay was still blocked at 400 s.
The joint attempts reach everybody, so the component becomes a clique, and all its subsets take turns. The leader now also records whom each owner's own blocked attempts have reached.
A cycle in that graph gets a joint attempt at once, with and without the trees that hang on it. In the simulator, a rotation of three took 2 s instead of 229 s, and one of four 2 s instead of over 600 s.
That costs up to two more joint attempts for each cycle, with the usual backoff.

**Save order.** The leader sees who takes part in a search, and not whose channels it conflicts with. So a rotation still waited for its turn if over eight blocked searches reached each other
in cycles with it: 229 s for three beside 12, and over 400 s for four. The members of a planned rotation save at about the same time, so the subgroups whose saves are consecutive now get
their turns first, the latest first. The rotation of three then commits within the test's 60 s.

**Open.** A rotation whose saves alternate with other blocked changes of its component still waits for its turn. Participants could report their conflicts, which needs a new message and was not tried.
A rotation of more than eight is tried only through its proofs.

**Tests.** `tests/core/test_blocked_subgroups.py`.
