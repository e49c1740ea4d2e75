# After a lost disk, an older file shared a withdrawn cell again

- **Found by:** the `history4` tester (a model).
- **Symptom:** After `unshare` and a `restore`, an unforced `apply` of an earlier file exited with 0. The neighbour's constraint bound again, and retuned the cell.
- **Cause:** The record of withdrawals was lost with the store, and the neighbours' copies were searched only for entries that the file lacks.
- **Fix:** Consent that the file has and a copy lacks needs confirmation. A copy that arrives later stops the unconfirmed replacement. A backup's consent to a member that the lost state had no link with needs it too.
- **Cost:** Consent that the file gives for the first time needs confirmation as well, because it looks the same.
- **Open:** With an empty disk and no remaining link, nothing tells a withdrawn share from a new neighbour, and the file passes.
- **Test:** `tests/product/test_write_guards.py::test_older_file_after_a_loss_repeats_no_withdrawn_consent`, `tests/core/test_outdated_exports.py::test_late_copy_stops_an_export_with_withdrawn_consent`
