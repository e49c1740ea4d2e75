# `lock` exited with 0, and the cell was on another channel

**Found by** a model. A neighbour's change moved the cell between the command's read and its write. The lock named the old channel, and its revision was refuted.

**Cause.** Nothing compared the lock with the channel in force after the write.

**Fix.** A write's `warning` names each lock that is not in force, after the leader has settled the open votes. `lock` then reads the channels again, and locks the cell on the new one.

**Cost.** The race takes a second revision. A lock that is meant to move a cell has the warning too, until it commits.

**Test.** `tests/product/test_write_races.py`.
