# An acceptance in an outage retuned the acceptor

Found by a model.

**Symptom.** The declarer was online throughout, and could have moved (P9).

**Cause.** The acceptor's own outage made its peers seem offline. It searched and voted without a session, and sent that vote on its return.

**Fix.** A change starts no attempt without a session, and a host that regains a session [dials its peers again](../recovery/readmitted-running-agent-takes-online-neighbours-channel.md). Such a change is therefore searched after the outage, and not during it. Attempts that are open go on.

**Cost.** After a restart of the coordinator, a declarer that returns over 4 s late counts as offline, and an acceptance from the outage then moves the acceptor, as V10 allows. A model showed that. Before, the two searched during the outage.

**Test.** `tests/core/test_changes_in_an_outage.py::test_acceptance_in_an_outage_moves_the_declarer`
