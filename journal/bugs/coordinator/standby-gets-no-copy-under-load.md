# Under load, a standby never got its copy of the registry

Found by the design review of 0.7.0 (a model), at the registry class on etcd 3.4.23.

**Symptom.** With 100,000 rows, 130 commits a second and 100 ms added to each request, five of five reads failed with "required revision has been
compacted". Nothing was logged, and a failover had to read the whole log.

**Cause.** `LogCopy` read all pages at one etcd revision, and the leader compacts to its newest revision every 1,000 commits.

**Fix.** A committed chunk never changes, so after a compaction the read keeps its chunks, reads the head again and continues at that revision. The
digest chain from each earlier head to the last shows that all chunks are of one history. A failed read is logged. The review proposed to compact only
revisions older than a minute. That keeps a minute of writes against etcd's quota, and still fails a read that takes longer. Reading without a revision
would trust reads that some etcd releases serve stale.

**Test.** `tests/coordinator/test_standby_copy.py`. The review's load was not repeated.
