# Consent to an offline member cannot be withdrawn from an unverified link

- **Found** as a remaining case of [an earlier fix](../privacy/private-cell-blocked-after-registry-restore.md).
- **Symptom:** After a restore, removing a share or an acceptance stayed `blocked` until that neighbour returned.
- **Cause:** Only the removal of own constraints counted as a change that fits every end of the neighbour.
- **Fix:** The removal of consent counts too. The link stays unverified at both ends until they repair it. Ending standing consent on a cell that keeps an acceptance still waits, because the accepted terms can then bind in place of later ones, on channels that are unknown.
- **Test:** `tests/core/test_offline_participants.py::test_consent_to_an_offline_member_is_withdrawn_from_an_unverified_link`
- **Open:** `tests/core/test_documented_limits.py::test_standing_consent_ends_beside_an_acceptance_on_an_unverified_link` shows that wait.
- **Why it stays:** In one execution nothing follows the registry's backup. In another, the neighbour edits the accepted constraint and moves to a channel that only the new terms allow,
  and the acceptor has not applied that epoch. All running processes are the same in both. In the second, the withdrawal would put violated terms in force (P1), so it needs the neighbour.
