# Restores never compacted etcd

Found by a model.

**Symptom.** Each `cooperative restore` of under 16 MiB left the whole replaced registry in etcd's history, which counts against the quota.

**Cause.** Each holder of the lease counts its bytes from 0, and compacts at 16 MiB. Above that, the release cancelled the compaction, although in the one run of the test its request had already been sent.

**Fix.** After revoking its lease, a holder completes its compaction, or runs one if it has written over 512 KiB since the last. Cost: a stop can wait up to 6 s for that, after the handover.

**Test.** `tests/coordinator/test_large_backups.py::test_restore_leaves_no_replaced_rows_in_the_history_of_etcd`
