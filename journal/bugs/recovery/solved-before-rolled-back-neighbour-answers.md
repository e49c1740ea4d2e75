# One end was `solved` before its rolled-back neighbour could answer

**Found** by the simulator ([silent-rollbacks.md](../../decisions/silent-rollbacks.md)). The registry and the disks of m and n went back. n was `solved` on the channel that m had been told,
3.5 s before m answered, and m had no result for that epoch.

**Cause.** n did not wait for m, which was connected but waited for an offline third member. m then dropped all results from before its listing.

**Fix.** Both parts are needed, and the earlier attempt had only a form of the first.

- A restarted member also waits for the neighbours that are waiting themselves, so all resume in one epoch. It does not list them.
- A member keeps its results for the new leader's epochs, and they [list the offline neighbour](../coordinator/first-epochs-of-a-new-leader.md).

**Cost.** After a restart of everything with one member offline, all restarted neighbours wait 4 s plus 0.5 ms for each member, and not only those beside it.
A neighbour that kept running does not wait, unless it holds a vote on the link.

**Test.** `tests/core/test_silent_rollback.py::test_member_beside_an_offline_neighbour_stays_protected_until_it_answers_again`, which was an expected failure, and
`tests/core/test_lost_histories.py::test_restarted_member_is_not_answered_before_its_restarted_neighbour`.
