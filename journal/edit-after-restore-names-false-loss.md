# An edit after a restore named a revision that never existed

**Found by** the `core5` tester (a model). A regression of 51175b14.

**Symptom.** After restoring a complete backup, the operator removed the channel that an offline neighbour's copy held. The agent then reported a lost revision.

**Cause.** The copy's channels were compared with the stored revisions, and the backup's had been pruned.

**Fix.** The decision log records the channels that are removed while the store or a link is unverified. They show no loss.

**Open.** A new rule that forbids that channel still names a false loss, and `apply` ends it. Ignoring contradictions after an edit would hide real losses. Keeping the backup's document would tell them apart, but every
stored document also feeds the lists of earlier terms, and that was not tried. `test_rule_that_is_added_after_a_restore_shows_no_lost_revision` shows it.

**Test.** `test_channel_that_is_removed_after_the_loss_shows_no_lost_revision`.
