# `timeout` bounded neither a long poll nor a local what-if

Found by a model.

**Symptom.** With `timeout=0.5`, both took 10 s or more.

**Cause.** The poll gave the registry at least 10 s. The what-if's deadline applied only to the search with the
neighbours.

**Fix.** The poll's minimum is 0.5 s. The deadline covers the local check and the wait for it. A check that timed out
ends in its thread before the next one starts.

**Cost.** A short poll gets 503 during a change of leader.

**Test.** In `tests/product/test_failed_requests.py`: `test_long_poll_without_a_coordinator_ends_at_its_timeout`,
`test_local_what_if_ends_at_its_timeout_and_starts_no_second_thread`.
