# An older file shared a cell again on a detected old disk

Found by a model.

**Symptom.** With the registry lost, it needed no confirmation.

**Cause.** The guard for members without a link returned early while a state was in force, and a neighbour's answer that it has no link was compared with nothing.

**Fix.** That answer counts as an end without consent, during the write or when it arrives later. See [the rule](../recovery/older-file-reshares-after-restore.md).

**Test.** `tests/core/test_outdated_exports.py::test_file_stops_only_if_it_shares_with_an_unlinked_member_again`
