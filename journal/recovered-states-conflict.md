# Two recovered states keep conflicting channels (open)

**Found** by the simulator ([suspension-instead-of-eviction.md](suspension-instead-of-eviction.md)). Neither member is `solved`, and each lists the other.

**Cause.** The two revisions in force have no solution together, as an audited proof shows. If they have one, the repair retunes.

**No fix is possible** without taking channels from a member, against P12. In one execution a's disk is old and b's is intact, and in the other the reverse. Both
stores can be equal in the two, so any choice evicts an intact member in one. That entry has the eviction that was tried. After a `restore`, the older store is the one that is refuted.

**Test.** `tests/core/test_lost_histories.py::test_two_recovered_states_do_not_keep_conflicting_channels`, an expected failure.
