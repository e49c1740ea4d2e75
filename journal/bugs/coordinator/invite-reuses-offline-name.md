# After a lost registry, `invite` gave away an offline member's name

**Found by** a model. The newcomer replaced the member's cells, and the member was refused as revoked.

**Cause.** Only the registry's own tables were checked.

**Fix.** Every replica keeps the names in `membership.json`, and a neighbour's link gives a name a record in the core. `invite`
and `join` check both. A name that a document only mentions stays free.

**Open.** If every replica's disk is lost, the backup predates the member, and neither it nor a linked neighbour has reconnected,
the coordinator's state equals that of a history in which the name never joined. In one execution cedar joins after the backup and goes offline, and in the other it never exists.
Every running process is equal in both, and the second must be able to invite cedar. Giving every agent the names, as with revocations, would tell them apart once another member is online.
That was rejected on reading: each member would get the list of all members, and each enrolment would write to every disk.

**Test.** `tests/coordinator/test_lost_membership.py::test_offline_members_name_stays_taken`, and the expected failure after it.
