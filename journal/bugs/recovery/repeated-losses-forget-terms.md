# The checker took an epoch without answers for one that forgot terms

**Found by** `chanmesh simulate --seeds 914000111 --losses`.

**Symptom.** "P11: revision 8 of opg4 in epoch 3276 forgets the terms of 'kg9' that bound oph2". The declarer loses its disk twice and restores a backup, and its neighbour returns to an old disk.

**Cause.** The check was wrong, as two models found separately. After both disks were lost, it skipped only the epochs whose declarer listed the link as `unverified`.
In epoch 3276 neither end had any result. The declarer regains the terms in 3279, and no result claims the link before 3281.

**Fix, reverted.** f7de663 also skipped epochs without any result. The seed no longer reaches such an epoch, and nor did 2,000 loss seeds from 15,200,000,000,
so the narrower exemption is back. If this report returns for an epoch without results, it is the same false report.

**Test.** `test_earlier_terms_outlast_repeated_losses_at_both_ends`. `test_checker_reports_terms_that_are_forgotten_with_both_disks` still finds its seeded bug.
