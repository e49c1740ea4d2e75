# An edit stalls a cold solve if an agent is upgraded before the coordinator

Found by a model.

**Symptom.** A cold solve of 5 s took 45 to 94 s when the only upgraded agent edited its shared cells, and twice named healthy members as `unanswered` (P8). With the coordinator upgraded too, or with nothing upgraded, it took 11 s.

**Cause.** Since 185b6d1, an agent answers a trace request in a cold solve, but reports no audit. Its neighbours on 0.5.0 stop searching, and a leader on 0.5.0 waits for that report until its stall timeout.

**Fix.** An agent that gets a request or a reply of an audit in a cold solve reports a failed audit, so a leader of either release retries at once. The reply covers the case in which the upgraded agent derived the empty nogood. As in 0.5.0, such an edit restarts the solve.

**Test** (patches imitate 0.5.0). `tests/core/test_mixed_cold_solve.py::test_edit_does_not_stall_a_cold_solve_during_an_upgrade`
