# A share came into force after its withdrawal

**Found by** a model. `share` and `unshare` during an outage exited with 0. The first revision then got an epoch, which sent the cell to the neighbour.

**Cause.** The attempt at the older revision stayed open, and the warning compared only the revision in force with the saved one.

**Fix.** The agent leaves an attempt whose revision shares a cell or gives consent that neither the saved revision nor the one in force does, also after a restart. A vote that is already sent
can still commit, so the withdrawal is reported as pending until the leader has answered.

**Cost.** Such a withdrawal discards the older revision's search.

**Test.** `test_share_does_not_commit_after_its_withdrawal` in `tests/core/test_later_saves.py`.
