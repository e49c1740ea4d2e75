# `solved` on a neighbour's channel after two restores

**Found by** a model that reviewed the checkers, and repeated by another model. A store and the registry were restored from before an acceptance. The member was `solved` on its neighbour's channel, and the repair then dropped the consent.

**Cause.** A restored store was trusted like an intact one, for its neighbours and for its document.

**Fix.** A restored or replaced store beside a recovering registry lists every member that has not reported as `unverified`. Before a repair, it asks for the neighbour's copy.
A later copy that differs from its document shows a lost revision: the agent answers 503 until the operator supplies a document, which regains the acceptances.
Saving them without the operator was rejected, because the document is then known not to be the latest.

**Cost.** That member waits until no other has reported for 4 s, and is `incomplete` until every member has reported or is revoked.

**Members that joined after both backups** were not listed at first, because the registry has no record of them. The leader now also takes the names from the
replicas' copies, and from a link that another member reports later. A member that has enrolled and never started is therefore listed until it connects or is revoked.

**Open.** Lose every replica's disk, restore both backups, and start `a`. In one execution nothing happened in between. In the other, `b` joined with `a` as its only neighbour,
`a` accepted its constraint, and `b` is offline. Every running process has the same state in both, and in the first `a` must be `solved`. In the second that is wrong until `b` returns.
`test_restored_member_is_not_solved_beside_an_offline_neighbour_that_joined_after_both_backups` shows it. [unmarked-old-disk.md](unmarked-old-disk.md) has the old disk that `restore` did not mark.
The simulator now judges a restored store by its lost revisions. Its clients still supply whole files.

**Test.** `tests/core/test_lost_entries.py::test_neighbour_shows_a_revision_that_both_backups_lack`.
`tests/coordinator/test_restored_member.py` has the later members.
