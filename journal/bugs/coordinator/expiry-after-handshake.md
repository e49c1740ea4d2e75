# A certificate stayed usable after its expiry

Found by a model, in the [dependency review](../../reviews/dependency-review.md).

**Symptom.** In process, connections and sessions outlived their certificate (K42).

**Cause.** Expiry was checked only in the handshake and at registration.

**Fix.** Each connection checks its peer's expiry once a second. A replica disconnects a host with an expired claim, whose other operators reconnect. Cost: a connection that outlives the certificate of its handshake is reopened once, although that was renewed.

**Test.** `tests/coordinator/test_expiry.py`
