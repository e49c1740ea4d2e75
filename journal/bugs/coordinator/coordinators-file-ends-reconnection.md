# A malformed `coordinators.txt` ended all reconnection

Found by a model.

**Symptom.** With one address that lacked a port, the agent stopped reconnecting and logged nothing.

**Cause.** The words were parsed only when dialled, in a task that caught only `OSError` and that nothing observed.

**Fix.** The file is checked when it is read, so the agent exits with 2, and published addresses replace a malformed file. That task now survives any exception. So do the others of its kind: dialling a peer or a relay, following the leader, and verifying claims.

**Test.** `tests/coordinator/test_background_tasks.py`
