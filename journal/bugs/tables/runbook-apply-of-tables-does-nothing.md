# `apply` of unchanged tables succeeded after a lossy restore

Found by a model.

**Symptom.** It printed "No change" and exited with 0, and the agent stayed without channels.

**Cause.** An empty patch is not sent, so the agent's 409 never arrived.

**Fix.** Any command with an empty patch checks for lost revisions. That error and the 409 name `--replace`, as does the
runbook. The rows are not saved as a replacement, since they may be only a part of the document.

**Cost.** An empty change waits up to 2 s while the agent has no session.

**Test.** In `tests/product/test_failed_requests.py`: `test_unchanged_table_does_not_succeed_while_revisions_are_lost`.
