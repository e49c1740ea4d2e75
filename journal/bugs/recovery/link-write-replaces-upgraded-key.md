# After an upgrade, a link write gave the neighbours a key that no fingerprint had

**Found by** a model, as two regressions against 0.5.0. An upgraded member that had changed nothing lost its disk. Its exact export
was stopped as a possibly outdated copy, and one offline neighbour blocked its recovery.

**Cause.** The upgrade rewrites links to add `superseded`. That vote commits no new state, so the registry kept the fingerprint under the key of generation 0.
Its sealed updates carried the next state's key, which replaced the valid one. A full handshake, as in a repair or for a new neighbour, did the same.

**Fix.** A vote without a new state seals the present state's key. A handshake precedes that decision, so after its commit the present key is sent directly.

**Cost.** One request and reply for each such handshake, until the member's first new state. A neighbour on 0.5.0 ignores that request until it upgrades.

**Test.** `test_link_write_without_a_new_state_keeps_the_key_of_the_upgraded_state` in `tests/core/test_recovery_key_delivery.py`, and
`exact-export-stops-after-upgrade.py` and `recovery-blocked-after-upgrade.py` in `scripts/reproductions/history/`.
