# A malformed `--advertise` gave no session and no cause

Found by a model.

**Symptom.** With `http://127.0.0.1:PORT`, `status` said only `closed by the peer`.

**Cause.** The replica checked the address more strictly than the agent.

**Fix.** Agents, relays and replicas apply the replica's check at their start, and exit with 2.

**Test.** `tests/coordinator/test_background_tasks.py::test_invalid_advertised_address_is_refused_at_the_start`
