# A backup from before a rotation marked renewed members `expired`

Found by a model.

**Symptom.** The next unforced `finish` then locked an offline one out.

**Cause.** The restore kept the backup's row, with the retired issuer, because a renewal keeps the generation.

**Fix.** A restore keeps a renewed row of the registry that it replaces. If an authority was retired after the state in the registry, its members count as renewed, with an unknown expiry.

**Cost.** A member that a lost `finish --force` had locked out is no longer listed as `expired`, and delays the next `finish`.

**Test.** `tests/coordinator/test_restored_rotation.py::test_member_that_renewed_after_the_backup_is_not_expired`
