# After a lost registry, `invite` gave away an offline member's name

**Found by** the `leads` tester (a model). The newcomer replaced the member's cells, and the member was refused as revoked.

**Cause.** Only the registry's own tables were checked.

**Fix.** Every replica keeps the names in `membership.json`, and a neighbour's link gives a name a record in the core. `invite`
and `join` check both. A name that a document only mentions stays free.

**Open.** If every replica's disk is lost, the backup predates the member, and neither it nor a linked neighbour has reconnected,
the coordinator's state equals that of a history in which the name never joined.

**Test.** `tests/coordinator/test_lost_membership.py::test_offline_members_name_stays_taken`, and the expected failure after it.
