# `leave` with a replaced key reported success

**Found by** a model. The member stayed.

**Cause.** Any refused certificate was taken for a repeated `leave`.

**Fix.** That holds only while the name's removal is current. Otherwise the command fails. An older test that expected the success
now expects the error.

**Test.** `tests/coordinator/test_lost_membership.py::test_leave_with_a_replaced_key_fails`.
