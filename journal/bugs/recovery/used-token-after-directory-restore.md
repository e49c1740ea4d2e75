# A used token worked again in a copied directory

**Found by** a model. A second key became the member, and the first was refused.

**Cause.** Only `cooperative restore` dropped invitations. A copy from before the first epoch was not detected at all.

**Fix.** Every recovery deletes the open invitations of earlier terms. `last-epoch` is written at the first commit.

**Cost.** Moving a coordinator's directory drops its open invitations.

**Test.** `tests/coordinator/test_enrolment.py::test_copied_directory_refuses_a_used_token`.
