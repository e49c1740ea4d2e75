# An old disk that lacked no revision gave exact counts and a new budget

Found by a model.

**Symptom.** After a disk returned to a snapshot, `get disclosure` fell from `12 of 30` to an exact `2 of 30`, and a neighbour confirmed 16 channels with a limit of 8.

**Cause.** Only a lost revision or a `restore` counted as a loss. Missed epochs did not, because an overflow of the log causes them too.

**Fix.** The registry records the epoch that a member has acknowledged when it truncates that member's log (`Update.acknowledged_epoch`). A store that lacks that epoch, or a vote in its log,
is an old one. Cost: one added field in the record and in each update, and such a disk spends the budgets for seven days. A leader of 0.5.0 shows only the votes.

**Open.** A snapshot that lacks only what-ifs still gets a new budget. In one execution the agent restarts on its own disk, and in the other on a snapshot from before the what-ifs. Only the asker's
state differs, and the budget must not rely on the asker. A counter of answers in the registry would tell them apart. It was not tried: each answer would wait for a commit, and show the coordinator who is asked.
Nor does the check work if the registry has gone back too.

**Test.** `tests/core/test_old_disk_disclosure.py`, in which `test_old_disk_that_lacks_only_what_ifs_keeps_the_budget` is an expected failure.
