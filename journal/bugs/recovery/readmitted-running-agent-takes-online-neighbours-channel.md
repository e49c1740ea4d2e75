# A readmitted agent committed on its online neighbour's channel

Found by a model.

**Symptom.** After `revoke`, `invite --replace` and `join` beside a running agent, its first attempt deferred every neighbour. Two cells then stayed on one channel, both `incomplete` (P12).

**Cause.** The peers had refused the revoked key, so the mesh marked them unreachable, and kept that for the new key.

**Fix.** A host that opens a session after having none forgets its failed dials, and dials at once. A peer that is really unreachable is therefore recognised up to 4 s later after a failover.

**Test.** `tests/product/test_readmission.py::test_running_agent_does_not_take_an_online_neighbour_for_offline`
