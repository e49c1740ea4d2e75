# A registry that was detected as a copy accepted a used token

**Found by** a model. The real member was then refused as revoked.

**Cause.** As in [used-token-after-directory-restore](used-token-after-directory-restore.md).

**Fix.** The same.

**Test.** `tests/coordinator/test_enrolment.py::test_copied_directory_refuses_a_used_token`.
