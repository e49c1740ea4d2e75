# After a restore by 0.6.0, a leader of 0.5.0 kept a revoked member in force

**Found by** a model. The neighbour's change stayed pending.

**Cause.** The restore kept the replaced registry's revocation. 0.5.0 removes a member only when a copy raises that row.

**Fix.** For a current removal, the restore writes only the removal record, which a leader of 0.6.0 applies when it starts.

**Cost.** A leader of 0.5.0 needs a replica's or an agent's copy, as after its own restore.

**Test.** `tests/coordinator/test_repeated_recovery.py::test_restore_leaves_a_removal_for_the_leader_of_either_release`.
