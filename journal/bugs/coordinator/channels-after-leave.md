# A restart forgot `leave` and a revocation

Found by a model.

**Symptom.** Without a coordinator, `get` and `export` gave the old channels as `unconfirmed`.

**Cause.** The rejection was only in memory.

**Fix.** `leave`, and an agent that learns of its removal, create an empty file in the data directory. The next session
deletes it.

**Cost.** None.

**Test.** In `tests/product/test_watch.py`: `test_removed_operator_gets_no_channels_without_a_coordinator`.
