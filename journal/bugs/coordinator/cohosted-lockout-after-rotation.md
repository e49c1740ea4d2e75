# A former member's directory locked its co-hosted operators out

**Found by** a model. After a rotation, the process failed every handshake with `unknown ca`.

**Cause.** It presented its first unexpired certificate.

**Fix.** It prefers one that is not revoked, and then the newest authority.

**Test.** `tests/coordinator/test_outdated_certificates.py::test_former_members_directory_locks_no_co_hosted_operator_out`.
