# A damaged store replaced the intact recovery key

Found by the `copies` tester (a model).

**Symptom.** After a flipped bit in the store's copy of the key, the agent renamed `recovery-key` and used the damaged key, so the printed key no longer opened the member's record.

**Cause.** The store always won over the file, also when it had just failed its checksum.

**Fix.** A damaged store takes the key from the file, which has a checksum of its own.

**Test.** `test_damaged_store_replaces_no_recovery_key`.
