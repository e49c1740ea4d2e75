# A request that failed halfway was committed by the next step

Found by the design review of 0.7.0 (a model), by reading.

**Symptom.** With an exception seeded in the middle of a save or a confirmation, the client got an error, and the change was then committed as far as it had come.

**Cause.** Requests changed the core and the clearance directly, outside the runner's handling of failures.

**Fix.** They do so inside `AgentRunner.guard_change`, which discards the core and rebuilds it from the store, as after a failed step.

**Test.** `test_internal_error_in_a_request_commits_no_part_of_it`.
