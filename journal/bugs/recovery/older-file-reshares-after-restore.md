# After a lost disk, an older file shared a withdrawn cell again

- **Found by:** a model.
- **Symptom:** After `unshare` and a `restore`, an unforced `apply` of an earlier file exited with 0. The neighbour's constraint bound again, and retuned the cell.
- **Cause:** The record of withdrawals was lost with the store, and the neighbours' copies were searched only for entries that the file lacks.
- **Fix:** Consent that the file has and a copy lacks needs confirmation. A copy that arrives later stops the unconfirmed replacement. A backup's consent to a member that the lost state had no link with needs it too.
- **Cost:** Consent that the file gives for the first time needs confirmation as well, because it looks the same.
- **Later fix:** With an empty disk and no remaining link, the file passed. `core/agent/resharing.py` now has one rule for all neighbours: every cell and consent that the last state in force lacked needs confirmation. The leader lists whom a lost state named, non-members too. A new neighbour in such a file therefore needs `--force`.
- **Open:** The lost state names an operator, and no link has the cells: it is no member, was deferred, or has lost its disk too. In one execution the operator unshares one of two cells with it, and in the other it edits a private cell. After the loss, all processes and the file are equal. The latest file has to pass in the second, so it passes in the first (`test_older_file_shares_no_second_cell_again_with_a_non_member`). A file that is applied after the recovery also looks like new consent.
- **Failed attempt:** Asking for confirmation of all consent to such an operator stops the older file, but also the latest (`test_file_after_a_loss_shares_with_a_non_member_only_as_the_lost_state_did`). Its `--force` would then switch off the checks for omitted entries too. Not tried: where a backup or another neighbour has the recovery key, guessing the withdrawn cells against the fingerprint.
- **Test:** `tests/product/test_write_guards.py::test_older_file_after_a_loss_repeats_no_withdrawn_consent`, `tests/core/test_outdated_exports.py::test_late_copy_stops_an_export_with_withdrawn_consent`
