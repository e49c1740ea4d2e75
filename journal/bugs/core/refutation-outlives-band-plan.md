# A replaced band plan still refuted revisions

**Found by** a model. A plan restored a channel of an offline participant. The refutation stayed, and was extended to a new, satisfiable revision.

**Cause.** Only a participant's `Sync` told the leader that a proof's entries were gone.

**Fix.** A participant reports whether its entries include the plan, and the proof stores that plan's version. Under a newer plan, the proof refutes no further revision until the participant reports again, and ends if it is offline.

**Cost.** The leader does not know the channels, so any new plan ends such a proof, and its owner is `blocked` until the participant returns. The leader learns that bit for each participant. An agent of 0.5.0 counts as using the plan.

**Test.** `tests/core/test_offline_participants.py`.
