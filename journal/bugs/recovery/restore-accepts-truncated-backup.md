# `restore --force` of a truncated backup destroyed a good store

**Found by** a model. A backup without its last 100 bytes was restored with exit code 0. The store could not
be loaded, or `identity.pem` was damaged, and then blocked the restore of an intact file.

**Cause.** SQLite reads the missing end of a page as zeros, and its integrity check covers no value. Nothing else was checked. The
old store was also deleted before the fsync of the new one.

**Fix.** `restore` checks the size and a new checksum, loads the store and verifies the credentials before it changes anything.
The new store is durable before the old one is deleted. `--force` replaces credentials that cannot be loaded. `backup` replaces no
file by damaged credentials or rows. `cooperative restore` loads the rows first, so a later release's backup cannot replace a
registry. `join` checks the certificate before it writes.

**Test.** `tests/agent/test_backup_verification.py::test_damaged_backup_changes_nothing`, and the tests after it.
