# An edit that added a neighbour stopped a recovery

**Found by** `history_load.py` with lost disks (seed 4111, "P6 no verdict").

**Symptom.** 20 s after its unconfirmed replacement, `op14` asked for the whole document again: "the replacement gives op3 consent on 'c1'". The replacement did not name `op3`.
A patch had added a constraint on it before the replacement was in force. A neighbour's revision stayed blocked on `op14`.

**Cause.** The agent tells a replacement's effects from those of later saves by the ends that it records at each save. It recorded none for a peer that the lost state lacked,
because that peer's copy is compared only once a new state is in force. The comparison then counted the patch as part of the replacement.

**Fix.** Once the leader has named the lost state's neighbours, a patch also records the ends of the other peers. It is then treated like the same patch after the commit.

**Limit.** A whole file that adds the neighbour in that time still stops once, since it may be an outdated one. So does a patch that is saved before the replacement's first check.

**Tests.** `tests/core/test_edits_during_recovery.py`. The fix was not confirmed on real processes, where the window is short.
