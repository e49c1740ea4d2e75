# A kept output of `add-replica` takes a lost registry for a new cooperative

Status: open.

Found by the `operations` tester (a model).

**Symptom.** `add-replica` ran before the cooperative's first start, and its output was kept. After the loss of all replicas and of etcd, a replica started from that copy on an empty etcd. A member that had lost its disk too was `solved`, and was cleared onto the channel of an offline neighbour.

**Cause.** Such a directory has to be copied to its machine, so its marker `never-started` is valid in every copy and at any age.

**Options, none built yet.** Without the marker, the documented set-up begins with a cold start whenever an added replica wins the first election, and needs `confirm-registry`. An expiry of the marker only narrows the window. An `invite --replace` or a recovery key for an unknown name proves the loss, but a member may join without either.

**Test.** `test_kept_directory_of_a_replica_trusts_no_empty_registry`, an expected failure.
