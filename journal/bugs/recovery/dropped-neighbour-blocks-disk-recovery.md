# After an `unshare`, one offline neighbour blocked the recovery from a lost disk

**Found** by a model, as a regression of the fix of fingerprint-key-given-to-strangers.md.

**Cause.** A replaced key reached only the neighbours whose links changed, so no copy had the key that confirms a guess. The first commit or report after an upgrade did the same.

**Fix.** A vote with a new key seals it for every remaining neighbour, whose log delivers it. A report uses the key that the neighbours hold.
Voting on all links instead would conflict with every neighbour's change, and list the offline ones after a failover.

**Cost.** One log entry with 35 sealed bytes for each neighbour, when one is dropped and at the first commit after the upgrade. A leader or neighbour on 0.5.0 ignores it,
so the key is [also sent directly](rolling-upgrade-drops-recovery-key.md).

**Test.** The last two in `tests/core/test_recovery_key.py`.
