# The simulator rejected the listing of a link whose commit was lost with the registry

**Found** by the simulator (loss seed 12510000658), as a violation of P6.

**Symptom.** A member stopped after its vote for a revision that added a link. The revision committed, and the registry lost that epoch. The member returned with its disk,
and saved a refuted document before its first update. Both ends then listed the link as `unverified` for as long as that document was refuted.

**Cause.** The checker was wrong. It allowed [that listing](link-verified-before-replacement.md) only after a disk loss, which the agent cannot always detect.
In one execution, the member stops after its vote. In another, it applies the epoch and reports the revision, and then returns to a snapshot from just after its vote.
The stores and the registry are equal in both. In the second, a constraint that protected a reported channel is out of force, so P12 needs the listing.

**Fix.** The simulator's checker also counts a revision as lost if an epoch committed it, and a later registry loss brought back an earlier one. The agent is unchanged.

**Cost.** The neighbour of an intact member is `incomplete` in that case, until the member commits a revision.

**Test.** `tests/simulator/test_lost_commit_listing.py` has both executions, the seed, and a listing that the checker still rejects.
