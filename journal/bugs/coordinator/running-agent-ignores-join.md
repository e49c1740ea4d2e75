# A running agent ignores a new `join`

Found by a model.

**Symptom.** It stays `revoked` until it is restarted, and nothing says so.

**Cause.** The host loads its credentials once, and `join` does not test the directory's lock.

**Fix.** Once a second, the host reads the identity files of up to 16 operators without a session. For a new key it loads the authorities and addresses too, and reconnects.

**Cost.** Co-hosted operators reconnect with it.

**Test.** `tests/product/test_member_reports.py::test_join_beside_a_running_agent_takes_effect_or_asks_for_a_restart`
