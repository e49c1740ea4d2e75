# A neighbour on 0.5.0 misses the recovery key

Found by the `history3` tester (a model).

**Symptom.** An upgraded agent commits an edit before its neighbours upgrade. If it later loses its disk, one offline neighbour blocks its recovery.

**Cause.** 0.5.0 ignores `recovery_keys`, but the sender records `shared_generation` and does not send that key again.

**Fix.** None yet, for lack of time. Sending the key with every edit would write to all neighbours for a private change. The sender needs to know which neighbours lack it.

**Test.** `tests/core/test_recovery_key_upgrade.py`
