# After a failed write, the new core loaded a damaged row and saved it to both disks

Found by the `copies` tester (a model).

**Symptom.** A bit of a channel list flipped in the running store, and one save got 503. Its retry wrote the changed list to the store and the mirror, and the result was `solved`.

**Cause.** The rows were compared with their checksum when the store was opened, and by the mirror every 30 s. A restart of the core read them unchecked. So did the later read of a what-if budget.

**Fix.** A restart first compares the rows with the CRCs in memory, and `Store.get` compares each row. With a mirror, no core runs until the store is restored, which begins at once. Without one, the store is frozen as at a start.

**Test.** `tests/product/test_untrusted_rows.py::test_restarted_core_loads_no_damaged_row_beside_a_mirror`, `test_restarted_core_freezes_a_damaged_store_without_a_mirror` and `test_open_store_returns_no_changed_row`.
