# An agent whose key was replaced confirmed a lock

Found by a model.

**Symptom.** `set --locked` exited with 0 at an agent that knew of its key's replacement. The agent with the new key then moved the cell.

**Cause.** A lock waited for the coordinator only if this agent had voted to move the cell. After a replacement the operator stays in force, and another store votes.

**Fix.** Such an agent treats every lock as unconfirmed: it saves the revision, waits for the coordinator, and answers 503 (exit code 4) without one.
The wait covers a `join` in the agent's own directory.

Other saves, and those of a revoked member, are still acknowledged. They are durable, as a save in a partition is, and a revoked member has no channel in force to lock.
An agent that is cut off cannot know of a replacement, so its lock is lost with its store.

**Test.** `tests/coordinator/test_replaced_key_lock.py`, and `scripts/reproductions/history/replaced-key-acknowledges-lock.py`
