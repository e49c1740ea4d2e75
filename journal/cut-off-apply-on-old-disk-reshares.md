# Open: a file applied to a disconnected old disk shares a cell again

**Found by** the `core5` tester (a model).

**Symptom.** An `unshare` removes a link, and the disk returns to a snapshot. An older file that is applied before the agent reaches a coordinator gives the consent again unconfirmed.

**Cause.** `find_unlinked_grants` runs only during the write. The later check needs a copy, and no unlinked peer is asked for one.

**Fix.** None has been attempted. The check could run again once the registry has listed the links of the lost state.

**Test.** `test_disconnected_replacement_on_an_old_disk_shares_no_cell_again`, an expected failure.
