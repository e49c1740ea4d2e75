# Agents kept their traffic on a revoked relay

**Found by** a model. Both connections stayed open after the revocation.

**Cause.** Only the connections to peers were checked.

**Fix.** Those to dedicated relays are checked too, in the handshake and at each revocation.

**Test.** `tests/net/test_revoked_relay.py`.
