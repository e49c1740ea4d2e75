# An agent acknowledged a lock while another process had its session

Found by the `operations` tester (a model).

**Symptom.** A restored backup ran beside the original agent. The one that read `duplicate` acknowledged a lock, and the other moved the cell.

**Cause.** The write waited for the leader only in the state `replaced`, although both states mean that another store votes.

**Fix.** One property covers both states, for locks and for withdrawals of consent.

**Test.** `test_agent_whose_session_another_process_has_confirms_no_protection`.
