# Two recovered states kept conflicting channels

**Found** by the simulator ([suspension-instead-of-eviction.md](../../decisions/suspension-instead-of-eviction.md)). Neither member was `solved`, and each listed the other.
Without a conflict, the old store was `solved` on a channel that a lost revision had removed, and nothing named that revision.

**Cause.** One revision in force came from an old store. Only the declarations of the neighbours' copies were compared with it, and not their channels.

**Fix.** An earlier argument held that the old store cannot be told from the intact one. [Dated copies](unmarked-old-disk.md) tell them apart. A later channel
that no stored list or lock allows shows a lost revision. So does a contradiction on a link whose copy has other, later channels. The agent then gives no channels
until the operator supplies its document.

**Cost.** An old store that missed only a retuning is asked for its document too, if an edit after the restore has ruled that channel out.

**Links of 0.5.0** have no epoch of their last write, which is every link just after an upgrade. A gap now records the last epoch in which a link was verified, and a copy carries it.
It counts only if the receiver has no verdict for it, because a neighbour's old disk may have followed a silent rollback.
`tests/core/test_unmarked_disks.py::test_link_of_0_5_0_shows_which_of_two_conflicting_states_is_old` shows it.

**Open.** A link that was already unverified on 0.5.0 has neither date. In one execution, `a` moves from 1 to 3, `b` from 2 to 1, and the disk of `a` goes back. In the other,
`b` moves from 1 to 2, `a` from 3 to 1, and the disk of `b` goes back. In both, `b` then runs through recoveries on 0.5.0 while `a` is offline. Each store holds channel 1 and the same copy,
and `b` has the later epochs. After an unnoticed rollback both disks can be intact. Either choice may then take channels from an intact member,
against P12, so the link is suspended as before.

**Test.** `tests/core/test_unmarked_disks.py::test_later_channel_that_the_store_forbids_shows_a_lost_revision`.
`tests/core/test_lost_histories.py::test_two_recovered_states_do_not_keep_conflicting_channels` is the expected failure.
