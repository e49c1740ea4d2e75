# The agent's own saves skipped the mirror, and outdated every backup

Found by the design review of 0.7.0 (a model).

**Symptom.** A confirmation was acknowledged on one disk. After a change of mode, every member's backup restored as `frozen`.

**Cause.** Only the path of an edit waited for the mirror, and an agent's save had a stamp like an operator's.

**Fix.** `AgentRunner.wait_until_durable` waits for both disks, and any commit with a save or a row of clearance starts a write. An agent's save names the operator's last one, and a store that has that one marks its cells again from the record.

**Test.** `tests/recovery/test_own_saves.py`, and `tests/product/test_copy_order.py::test_statement_that_only_the_first_disk_took_is_not_acknowledged` and `test_removed_cell_on_the_air_outlasts_the_disk`.
