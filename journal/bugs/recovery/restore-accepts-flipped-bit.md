# One flipped bit in a backup made two neighbours `solved` on one channel

**Found by** a model. A flip in a stored channel was restored, and reported as the result.

**Cause.** A backup had no checksum.

**Fix.** The table `files` holds a SHA-256 of the schema, the rows and the files. An older backup is refused if its channels in
force contradict its document, a link or its last result, or if the store that it would replace holds its saved revision with other content.

**Limit.** In a backup of 0.5.0 or earlier, a flip that leaves a valid value with no second copy, such as an unused channel of a
list, cannot be detected once the store is lost. A revision's identifier is random, an idempotency row hashes a request body that is not stored, and
the registry's fingerprint and the links cover only declarations and channels in force. An operator that saved `[1, 6]` and suffered a flip to `[1, 7]`
therefore has the backup, registry and neighbours of one that saved `[1, 7]`.

**Test.** `tests/agent/test_backup_verification.py::test_flipped_channel_is_refused`. The expected failure in
`tests/agent/test_unchecked_backup.py` shows the limit.
