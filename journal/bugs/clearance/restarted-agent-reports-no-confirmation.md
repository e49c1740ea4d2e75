# A neighbour stayed cleared for a channel that a restarted agent could not report

Found by the `interfaces` tester (a model).

**Symptom.** Without a coordinator, a restarted agent took a confirmation, and the neighbour's cell still read `may_transmit` for that channel.

**Cause.** An agent reaches no neighbour until a coordinator has answered it, and the neighbour relied on its old report.

**Fix.** Without a leader, a start needs the neighbour's answer, which such an agent does not give.

**Test.** `tests/clearance/test_current_facts.py::test_start_waits_while_neither_the_leader_nor_the_neighbour_answers`.
