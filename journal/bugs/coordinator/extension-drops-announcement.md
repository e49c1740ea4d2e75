# Extending a deadline deleted the next announced withdrawal

Found by the `radios` tester (a model), who also noted that `--remove` dropped both without asking.

**Symptom.** `band-plan FILE --deadline TIME`, with the plan in force, exited with 0, and the announced withdrawal never started.

**Cause.** One function set the plan, the deadline and the announcement together, and a second one guessed from the request whether to warn.

**Fix.** Each part has its own setter, and the question is computed from the states before and after: see [the decision](../../decisions/schedule-commands.md).

**Test.** `tests/coordinator/test_schedule_model.py`.
