# A neighbour on 0.5.0 misses the recovery key

Found by a model.

**Symptom.** An upgraded agent commits an edit before its neighbours upgrade. If it later loses its disk, one offline neighbour blocks its recovery.

**Cause.** 0.5.0 ignores `recovery_keys`, but the sender records `shared_generation` and does not send that key again.

**Fix.** The sender stores which neighbours have not confirmed a replaced key. It sends the key directly when one returns, as after its upgrade, and in each nightly run.
Sending it with every edit was rejected, because that would write to all neighbours for a private change.

**Cost.** One request and reply on each link after a key is replaced, which is once after the upgrade and whenever a neighbour is dropped. Beside a neighbour on 0.5.0 they repeat each night,
and that neighbour lacks the key until it upgrades or the link changes.

**Test.** `tests/core/test_recovery_key_upgrade.py`
