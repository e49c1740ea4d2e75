# `leave` could not reach a coordinator that had moved

Found by a model.

**Symptom.** An agent with the setting `coordinator` was connected, but `leave` dialled the old address (O12).

**Cause.** That setting kept the agent from saving the published addresses, which `leave` reads.

**Fix.** The agent adds them to the saved ones, and still dials only those of the setting. A first version replaced the saved ones, and a model showed that `leave` then lost a working address.

**Test.** `tests/coordinator/test_replicas.py::test_agent_with_its_own_addresses_saves_the_published_ones_for_leave`
