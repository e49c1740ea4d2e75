# The sabotage of `excluded` was caught only by chance

Found by a failure of the full test run.

**Symptom.** `test_sabotaged_system_is_caught[hide_exclusions]` saw no violation.

**Cause.** The workload of seed 0 has no lasting exclusion. One arose for an epoch or so if an ordinary save overlapped a refutation. On a busy machine that happened in 7 of 8 runs of 0.7.0, and in 3 of 8 now that a variant starts with its save.

**Fix.** The test uses seed 1, whose refuted constraint stays excluded. Seeds 1 to 6 gave 111 to 263 violations each. The sabotage, the checker and the assertions are unchanged.
