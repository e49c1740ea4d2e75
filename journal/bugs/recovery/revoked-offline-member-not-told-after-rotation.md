# A member that was revoked while offline is not told after a rotation

Found by a model. **Partly fixed.**

**Symptom.** The administrator revokes an offline member, and rotates the authority. The returning agent never connects. The last run of `watch --exec` stayed `solved` and enforced,
and `export` gives the last channels as `unconfirmed`, although nothing protects them (C2).

**Cause.** The agent and the replicas refuse each other in the TLS handshake, so no refusal arrives. `watch` took that for an outage.

**Fix.** `watch` delivers `unconfirmed`, with `is_enforced` false and the reason, when the handshake fails for an unknown authority.

**Open.** The agent cannot say `revoked`. A member that `rotate-ca finish --force` left behind is still in force, has the same files, and gets the same handshake. It trusts only the retired key,
so it cannot verify what a replica says. Keeping that key would defeat the rotation, and a `finish` that waits for revoked members would wait for ever.

**Test.** `tests/product/test_watch.py::test_member_that_was_revoked_while_offline_is_not_enforced`. Its case `told_after_a_rotation` is expected to fail.
`scripts/reproductions/history/revoked-offline-member-not-told-after-rotation.py` shows it on real processes.
