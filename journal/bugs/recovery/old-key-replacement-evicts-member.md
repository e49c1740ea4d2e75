# A key replacement of 0.2.0 was read as a removal

**Found by** a model. After an upgrade and a lost registry, a neighbour took the channel of a member that was
never revoked.

**Cause.** An odd generation meant a removal, but 0.2.0 used either parity.

**Fix.** A leader gives each revocation of an earlier release an explicit record, from its table of members, and sends it to every
copy. Without a record, the parity is only a guess: it drops no link of a lost epoch, and the member's certificate corrects it.

**Test.** `tests/coordinator/test_lost_membership.py::test_odd_key_replacement_of_an_earlier_release_is_no_removal`.
