# An old store's own save displaced the mirror that had the operator's last save

Found by the `copies` tester (a model).

**Symptom.** A rolled-back store saved by itself at a change of mode, before its mirror was mounted. The mirror was then set aside, and an acknowledged cell was missing.

**Cause.** `RevisionLog.descends_from` compared whole identifiers, so the agent's save counted as one of the operator's that the mirror lacked.

**Fix.** It compares the operator's stamps, as the comparison with the registry does.

**Test.** `tests/product/test_untrusted_rows.py::test_own_save_of_an_old_store_does_not_displace_the_mirrored_save`.
