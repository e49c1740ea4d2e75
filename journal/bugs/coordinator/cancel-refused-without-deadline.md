# A withdrawal without a deadline could not be taken back after its start

Found by the `radios` and `interfaces` testers (models).

**Symptom.** `band-plan --cancel` was refused, although the operations page offers it.

**Cause.** Only a deadline recorded the previous plan.

**Fix.** A start without a deadline records it as `revocable_plan`, until the next publication.

**Test.** `tests/coordinator/test_schedule_model.py`.

The `copies` tester (a model) then found that a deadline which was added after the start dropped that plan, so that `--cancel` removed only the deadline. The deadline now takes the plan over.
