# An agent with an unreadable store stayed online for the cooperative

Found by a model.

**Symptom.** A neighbour's change that first named it stayed `blocked`, and `status` listed nothing (P8, O20).

**Cause.** Only a new core reported that it is unavailable, and none could start.

**Fix.** After each failed start, the runner repeats its last sync as unavailable, as it does for a hung commit.

**Test.** `tests/product/test_hung_disk.py::test_agent_with_an_unreadable_store_is_unavailable`
