# A vote through a failover lists a non-member for ever

**Found** by the simulator: `chanmesh simulate --faults --seeds 9830000098` failed with "opd2 still waits for ['opd1']".

**Symptom.** A running, `solved` member shares a cell with a name that never joined. The leader changes while it holds a vote that retunes that cell.
It then lists the name as `unverified`, also after nightly runs, until it removes the name from `shared_with`. The same retuning after the failover lists nobody.

**Cause.** `Sync.voted_peers` had every name on a stored vote, and the new leader has the voter list those until they show a state in force
([silent rollbacks](../../decisions/silent-rollbacks.md)). A vote also names a declared peer without a link, but only to conflict with that link's creation.

**Fix.** `voted_peers` omits a name that the state in force declares, that has no link, and whose link no stored vote creates. Such a vote gives that name no end, so it cannot rely on
one, whichever epoch was lost. A link needs this member's vote, and that vote still lists it. Nothing changes [after a restart](incomplete-for-ever-after-restart.md).

**Cost.** A name that joined in a lost epoch and deferred this member is not listed. That was already so for a member without a vote, and that name's result was not `solved`.

**Tests.** In `tests/core/test_handover.py`: `test_running_member_that_shares_a_cell_with_a_non_member_is_solved_after_a_retuning`, and
`test_voter_lists_a_name_without_a_link_if_a_lost_epoch_may_have_linked_it` for the names that stay listed.
