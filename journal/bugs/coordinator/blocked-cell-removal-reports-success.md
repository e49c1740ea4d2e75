# `remove cell` reports success behind a blocked revision

Found by a model. It was no regression.

**Symptom.** A member's revision waits for an offline neighbour. `remove cell` says that it unbinds another neighbour's constraint and exits with 0, and `status` lists no pending withdrawal.
That constraint still binds, and then retunes the cell. `unshare` in the same state says that the consent still holds and exits with 4, as `docs/guide.md` promises for an undecided withdrawal.

**Cause.** `find_pending_withdrawals` (`agent/protections.py`) lists consent on a removed cell only while the state is `refuted`. A blocked revision also keeps the cell on the air indefinitely.

**Fix.** The list has that consent in every state, as it has for `unshare`: also during a search or an outage of the coordinator.

**Cost.** The reply to a write that removes a cell with consent waits up to 3 s for the verdict, as other withdrawals do. Without one, the command exits with 4.

**Test.** `tests/product/test_blocked_withdrawal.py`. `scripts/reproductions/history/blocked-cell-removal-reports-success.py` shows it on real processes.
