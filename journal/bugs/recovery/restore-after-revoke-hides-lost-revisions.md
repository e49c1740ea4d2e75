# A readmitted member's old backup came into force unnoticed

**Found** by a model. After `revoke`, `invite --replace` and `restore`, revision 1 of 3 was `solved`, a withdrawn consent bound again,
and the next save was a second revision 2.

**Cause.** The removal deleted the record and the pending change, so the store had no revision to compare with. A recovery of the registry
dropped the pending and refuted revisions in the same way.

**Fix.** The row `dropped/NAME` keeps the newest revision's number and identifier until the member has a new state. `Update.saved` names it,
so agents need no change.

**Cost.** One row for each former member. A readmitted member with an empty store must supply a whole document, and its numbers continue.

**Not repaired.** Nothing holds the revisions of a member that 0.5.0 removed.

**Test.** `tests/core/test_missed_epochs.py`: the tests of a readmitted member and of a restored registry.
