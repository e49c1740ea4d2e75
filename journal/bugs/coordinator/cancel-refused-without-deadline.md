# A withdrawal without a deadline could not be taken back after its start

Found by the `radios` and `interfaces` testers (models).

**Symptom.** `band-plan --cancel` was refused, although the operations page offers it.

**Cause.** Only a deadline recorded the previous plan.

**Fix.** A start without a deadline records it as `revocable_plan`, until the next publication.

**Test.** `tests/coordinator/test_schedule_model.py`.
