# A kept output of `add-replica` took a lost registry for a new cooperative

Found by the `operations` tester (a model).

**Symptom.** `add-replica` ran before the cooperative's first start, and its output was kept. After the loss of all replicas and of etcd, a replica started from that copy on an empty etcd. A member that had lost its disk too was `solved`, and was cleared onto the channel of an offline neighbour.

**Cause.** Such a directory has to be copied to its machine, so its marker `never-started` was valid in every copy and at any age.

**Fix.** `add-replica` writes no marker, and an earlier one no longer counts, so such a replica's first term is cold. It leaves a vacant lease to the others for 1.5 s, as any replica does that would start cold, so replicas that start together are still led by the directory of `init`.

**Options.** An expiry of the marker only narrows the window. An `invite --replace` or a recovery key for an unknown name proves the loss, but a member may join without either.

**Cost.** If an added replica leads first, a member is `incomplete` beside each name that has yet to join, until `confirm-registry`. The manual's set-up has that step.

**Open.** The original directory of `init` still counts as new if only its copies have run. Its files, the empty registry and a member without a disk are then the same as at a first start. The only fix is a confirmation at every first start, also of a single coordinator.

**Test.** `tests/coordinator/test_continuity.py`: `test_kept_directory_of_a_replica_trusts_no_empty_registry`, `test_added_replica_leaves_the_first_election_to_the_directory_of_init`, and the expected failure `test_unused_original_of_init_trusts_no_empty_registry`.
