# Open: a revision forgets earlier terms after repeated losses at both ends

**Found by** `chanmesh simulate --seeds 914000111 --losses`.

**Symptom.** "P11: revision 8 of opg4 in epoch 3276 forgets the terms of 'kg9' that bound oph2". The declarer loses its disk twice and restores a backup, and its neighbour returns to an old disk.

**Cause.** Not diagnosed. No fix has been attempted.

**Test.** `test_earlier_terms_outlast_repeated_losses_at_both_ends`, an expected failure.
