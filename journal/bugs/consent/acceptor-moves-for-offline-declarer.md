# Accepting an offline declarer's constraint retunes the acceptor

**Found** in the project's own journal ([protections.md](../../decisions/protections.md)), and reproduced in process.

**Trigger.** The channels conflict, and the declarer could move but is offline.

**Cause.** An offline member's channels are fixed.

**Decision.** No promise is broken, in the reading of a model, who did not write that code. P9 says that the declarer moves first, and V10 states
the exception: "unless it is offline". P8 and O18 require that a change which fits an offline member's channels commits. Waiting would break both, and keep a known conflict on the air.
Moving the acceptor back on the declarer's return would take three retunings instead of one, against P9.

**Test.** `tests/core/test_outage_limits.py::test_acceptance_commits_beside_an_offline_declarer_with_one_retuning`. It replaces an expected failure that asserted the opposite of V10.
