# `backup` overwrote another cooperative's backup

**Found by** a model. An operator of the same name in a second cooperative replaced the first one's document
and key.

**Cause.** Only the name and the revision number were compared.

**Fix.** The cooperatives must be equal too, and the file's key must be no newer than the directory's.

**Test.** `tests/agent/test_backup_verification.py::test_backup_keeps_the_backup_of_another_member_or_key`.
