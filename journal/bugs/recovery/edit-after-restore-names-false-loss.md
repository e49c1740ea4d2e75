# An edit after a restore named a revision that never existed

**Found by** a model. A regression of 51175b14.

**Symptom.** After restoring a complete backup, the operator removed the channel that an offline neighbour's copy held. The agent then reported a lost revision.

**Cause.** The copy's channels were compared with the stored revisions, and the backup's had been pruned.

**Fix.** The decision log records the channels that are removed while the store or a link is unverified. They show no loss.

**A new rule** that forbade that channel named a false loss too, through the contradiction that it caused. Ignoring contradictions after an edit would hide real losses.
The first edit of a restored store now keeps the backup's cells, rules and channels in a row of their own. If the copy's channels satisfy those, the contradiction shows no loss,
and the link is suspended until either operator resolves it.

**Cost.** One more copy of the cells and rules in a restored store that is edited.

**Limit.** The check tries only the backup's own channels for the other cells. If the later channel needed a private cell to move too, a rule that forbids it still asks for the document.

**Test.** `test_channel_that_is_removed_after_the_loss_shows_no_lost_revision`, `test_rule_that_is_added_after_a_restore_shows_no_lost_revision` and `test_edit_after_a_restore_hides_no_lost_removal_of_a_rule`.
