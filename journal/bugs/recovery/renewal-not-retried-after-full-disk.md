# A renewal that failed on a full disk waited for an hour

Found by a model.

**Symptom.** `rotate-ca finish` still refused a minute after the disk had room.

**Cause.** Only the hourly check repeated a renewal.

**Fix.** The timer that retries failed saves also repeats the renewals that they prevented.

**Test.** `tests/coordinator/test_restored_rotation.py::test_renewal_is_repeated_once_the_disk_has_room`
