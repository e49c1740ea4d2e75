# A file applied to a disconnected old disk shared a cell again

**Found by** a model.

**Symptom.** An `unshare` removed a link, and the disk returned to a snapshot. An older file that was applied before the agent reached a coordinator gave the consent again unconfirmed.

**Cause.** The guard for members without a link ran only during the write. The gap that revealed the loss also cleared the mark of an unconfirmed replacement.

**Fix.** The mark lasts until the registry names the replacement, and [the guard](older-file-reshares-after-restore.md) runs again once the leader has listed the neighbours of the lost state.

**Test.** `test_disconnected_replacement_on_an_old_disk_shares_no_cell_again`
