# `leave` kept the member's open invitation

**Found by** a model. The token enrolled under the former member's name.

**Cause.** Only `revoke` deleted it.

**Fix.** The removal that both share deletes it.

**Test.** `tests/coordinator/test_lost_membership.py::test_leave_withdraws_the_open_invitation`.
