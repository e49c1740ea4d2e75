# A member without channels is listed as unavailable after a restore

Found by a model. **Open.**

**Symptom.** After `cooperative restore`, an online member that has never had channels is `Unavailable` until its first commit, which raises an alert (O20).

**Cause.** A recovery takes every member without a state for one that may have lost it, so that neighbours do not count it as absent.

**Not tried.** The list could omit members for which no state is recorded. That would also hide a member that has lost its store together with the registry.

**Test.** `tests/coordinator/test_restored_status.py` is expected to fail. `scripts/reproductions/history/intact-member-unavailable-after-registry-restore.py` shows it on real processes.
