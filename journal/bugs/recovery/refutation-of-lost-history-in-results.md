# Results after a restore of the registry showed a refutation of the lost history

Found by the simulator (seed 2002000373 with losses), after a change of timing in attempts.

**Symptom.** For the first three epochs after the cold start, a member read `unsatisfiable`, although those epochs refuted nothing.

**Cause.** The agent built its pending results with the refutation that it had stored, and learned only at the end of that update that the restored
registry lacked it. A later pending result had the right verdict, and the answer to the report compares only the last one.

**Fix.** An update that changes the refutation without an entry in the log discards the pending results. Those epochs then have no result.

**Test.** `test_seed_that_once_failed_passes[losses-2002000373]`.
