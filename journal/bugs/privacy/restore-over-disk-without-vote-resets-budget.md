# `restore` over an old disk that lacked only a vote reset the what-if budget

Found by two models.

**Symptom.** `get disclosure` gave exactly 2 of 30 instead of 10, and a neighbour confirmed 16 channels against a limit of 8.

**Cause.** The restore trusted the replaced disk's counts if the registry knew no later revision or acknowledged epoch. It did not compare votes.

**Fix.** The restore keeps that disk's vote ids, and any other vote in the log shows a later disk.

**Test.** `tests/core/test_old_disk_disclosure.py::test_restore_over_a_disk_that_lacks_a_vote_gives_a_lower_bound`
