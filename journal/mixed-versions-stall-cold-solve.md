# An edit stalls a cold solve if an agent is upgraded before the coordinator (open)

Found by the `search4` tester (a model).

**Symptom.** A cold solve of 5 s took 45 to 94 s when the only upgraded agent edited its shared cells, and twice named healthy members as `unanswered` (P8). With the coordinator upgraded too, or with nothing upgraded, it took 11 s.

**Cause.** Since 185b6d1, an agent answers a trace request in a cold solve, but reports no audit. Its neighbours on 0.5.0 stop searching, and a leader on 0.5.0 waits for that report until its stall timeout.

**Fix.** None was tried, for lack of time. The agent could report a failed audit when the request comes from 0.5.0. Upgrading the replicas first avoids the stall.

**Test** (an expected failure, in which patches imitate 0.5.0). `tests/core/test_mixed_cold_solve.py::test_edit_does_not_stall_a_cold_solve_during_an_upgrade[a]`
