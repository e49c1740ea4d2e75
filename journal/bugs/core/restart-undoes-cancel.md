# A restart undid a cancellation

**Found by** a model. A cancelled change committed and retuned a neighbour when its owner restarted.

**Cause.** The agent kept the cancellation in memory. A finished repair ended it too.

**Fix.** The store has the cancelled revision in a row `cancelled`, which is durable before the agent reports that state. Only a save or a nightly run ends it.
A crash or a failover can also lose the closure, so the registry keeps a row `cancellation/OWNER` and repeats it until the owner has it (`core/leader/cancellations.py`).

**Test.** `tests/core/test_change_verdicts.py`.
