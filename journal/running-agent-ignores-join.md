# A running agent ignores a new `join` (open)

Found by the `core2` tester (a model).

**Symptom.** It stays `revoked` until it is restarted, and nothing says so.

**Cause.** The host loads its credentials once, and `join` does not test the directory's lock.

**Fix.** None yet. The test is an expected failure.

**Test.** `tests/product/test_member_reports.py::test_join_beside_a_running_agent_takes_effect_or_asks_for_a_restart`
