# A silent connection passed the guards

**Found by** the `clients` tester (a model). In the first seconds of a partition, a patch unbound a new constraint without 409, and a what-if said `fits`.

**Cause.** An open session was taken as proof that the links were current.

**Fix.** A write that could unbind something, and every what-if, first reads the latest epoch. Without an answer in 2 s, every link is unknown. The guard then also
counts a removed cell, and a removed or edited constraint, which the neighbour may have mirrored.

**Cost.** One round trip to the leader for those requests. Without a coordinator, removing or editing a constraint needs `--force`, unless the neighbour has standing consent on its cell.

**Open.** With a coordinator and an unverified link, the write only names the possible mirror if the neighbour is known to consent to the constraint. Refusing it too was tried, and made
the plain removal of a constraint beside an offline neighbour fail with 409. `test_mirror_that_a_backup_lacks_needs_confirmation` shows the rest.

**Test.** `tests/product/test_write_guards.py::test_silent_connection_passes_no_guard_and_no_what_if` and `test_unknown_mirror_of_a_consented_constraint_needs_confirmation`.
