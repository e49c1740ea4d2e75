# After `restore`, withdrawing one acceptance dropped another

Found by a model.

**Symptom.** The operator removed the only acceptance that its backup had on a cell. A later acceptance on that cell did not return, and both cells ended on one channel.

**Cause.** `DecisionLog.record_save` widened the withdrawal to the whole cell, because it could have been an `unshare`.

**Fix.** [Only `unshare` does that](../recovery/copy-undoes-unshare-beside-own-constraint.md), and it says so in its request.

**Tests.** `test_withdrawal_covers_a_lost_acceptance_only_if_it_names_the_cell` and `test_only_unshare_withdraws_an_acceptance_that_the_backup_lacks`.
