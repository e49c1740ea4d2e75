# The history check reported "V11 unconfirmed resharing after a loss"

**Found by** `history_load.py` with lost disks, once. It was a false report.

**Symptom.** `op0` withdrew an acceptance in revision 68, and returned to a backup of revision 57. Its unforced replacement, revision 73, had the acceptance again.

**Cause.** The file had no section `accepted`, so by V12 it kept the backup's entries until the neighbours had returned theirs. The agent then removed the acceptance in revision 74.
Revision 73 was never in force. The checker judged the saved document alone.

**Fix.** A kept acceptance is no resharing if the agent's own revision removes it before any revision with it is in force. It is still reported if the file states it,
if it comes into force, or if the agent does not remove it.

**Tests.** `tests/test_history_scripts.py` has each of those cases. The run's history now passes.
