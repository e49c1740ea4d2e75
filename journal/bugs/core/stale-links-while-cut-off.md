# A silent connection passed the guards

**Found by** a model. In the first seconds of a partition, a patch unbound a new constraint without 409, and a what-if said `fits`.

**Cause.** An open session was taken as proof that the links were current.

**Fix.** A write that could unbind something, and every what-if, first reads the latest epoch. Without an answer in 2 s, every link is unknown. The guard then also
counts a removed cell, and a removed or edited constraint, which the neighbour may have mirrored.

**Cost.** One round trip to the leader for those requests. Without a coordinator, removing or editing a constraint needs `--force`, unless the neighbour has standing consent on its cell.

**Later fix.** With a coordinator, the write only named the possible mirror if the neighbour consented to the constraint, so a restored store unbound a mirror that its backup lacked.
It now needs confirmation if the store was restored or missed a truncated log, until the link is verified (`test_mirror_that_a_backup_lacks_needs_confirmation`).
Refusing it for every listed neighbour, and then for every unverified link, made a plain removal beside an offline neighbour fail with 409 after a failover or a restored registry.

**Open.** The member is stopped, the neighbour mirrors its constraint or does not, and then the neighbour stops and the registry is lost. Every running process has the same state in both executions. The removal has to
pass in the second, so in the first it only names the possible mirror. `test_unknown_mirror_after_a_lost_registry_needs_confirmation[stopped]` shows it.

**Test.** `tests/product/test_write_guards.py::test_silent_connection_passes_no_guard_and_no_what_if` and `test_unknown_mirror_of_a_consented_constraint_needs_confirmation`.
