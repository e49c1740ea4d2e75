# After a restore, `status` and the nightly run omitted an offline member

Found by a model. It breaks O17 and O20.

**Symptom.** A member that had joined after the backup was in no count, condition or list of unanswered members, although it used a withdrawn channel.

**Cause.** Only a replica's copy had its name, and those reports read the registry's rows.

**Fix.** `status` and the metrics count it as offline, and with a band plan as `old_band_plan`. Nightly runs and cold solves name every member that has not reported since the recovery.

**Test.** `tests/coordinator/test_restored_member.py::test_status_and_runs_name_an_offline_member_that_joined_after_the_backup`
