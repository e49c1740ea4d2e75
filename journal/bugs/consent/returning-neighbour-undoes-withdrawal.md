# A returning neighbour undid a withdrawal

**Found by** a model. An `unshare` while the replacement waited was reverted by that neighbour's copy.

**Cause.** Withdrawals were protected only once the replacement was in force.

**Fix.** The store records each withdrawal since the replacement, and no copy returns it. A copy replaces only entries from the old store, so a later acceptance lasts too.

**Test.** `tests/core/test_lost_entries.py::test_no_copy_undoes_a_withdrawal_while_the_replacement_waits`.
