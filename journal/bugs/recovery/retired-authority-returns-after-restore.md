# After a restore, a replica led with a retired authority

**Found by** a model. Nobody could connect to it, and it kept the lease.

**Cause.** The restore brought back the backup's rotation row.

**Fix.** It keeps the newest rotation among the backup, its own directory and the replaced registry. On an empty registry, a
replica that cannot verify the leader asks for its authority, and ends its lease if that is retired.

**Test.** `tests/coordinator/test_outdated_certificates.py::test_restore_keeps_an_authority_retired`, and the test after it.
