# A store that went back forgot a stated channel

Found by a reading of the documents of 0.7.0 (a model), which had it as a limit.

**Symptom.** After `confirm` on another channel and a silent rollback, the cell read `on_air` on its target, and a neighbour could start on its real channel.

**Cause.** A statement had one copy, and no stamp.

**Fix.** A mirror has it before the reply. A statement that takes a shared cell off its target also gets a stamp, in the registry's field for what-ifs. A store that
lacks the stamp makes its cells `unknown`. The first version stamped private cells too, and the paired runs of the privacy test showed that the leader could then
see them. So without a mirror, nothing can reveal a lost statement about a private cell, or one that no leader has heard of.

**Test.** `tests/clearance/test_lost_statements.py::test_rolled_back_store_does_not_deny_a_stated_channel`, and `tests/product/test_copy_order.py::test_store_that_lacks_a_statement_claims_no_channel`.
