# A second `apply` undid a withdrawal

**Found by** a model. During a recovery, applying the same file again returned an acceptance that had just been withdrawn.

**Cause.** Every replacement restarted the recovery of consent.

**Fix.** A later replacement continues the recovery that is running.

**Test.** `tests/core/test_lost_entries.py::test_no_copy_undoes_a_withdrawal_while_the_replacement_waits`.
