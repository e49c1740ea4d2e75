# A plan that only added a channel deleted a pending deadline

Found by the `radios` tester (a model).

**Symptom.** A channel was withdrawn, and its deadline was set by a later command. A plan that added another channel then deleted the deadline without a question, and the cell on the withdrawn channel was never told to go off.

**Cause.** `publish_plan` guessed that a plan with every channel of `Deadline.previous_plan` takes the withdrawal back. A deadline covers all channels outside the plan, also those that `previous_plan` already lacked.

**Fix.** The guess is deleted: see [the decision](../../decisions/schedule-commands.md).

**Test.** `tests/coordinator/test_schedule_model.py`.
