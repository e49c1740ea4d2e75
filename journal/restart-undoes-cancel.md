# A restart undid a cancellation

**Found by** the `cluster` tester (a model). A cancelled change committed and retuned a neighbour when its owner restarted.

**Cause.** The agent kept the cancellation in memory. A finished repair ended it too.

**Fix.** The store has the cancelled revision in a row `cancelled`, which is durable before the agent reports that state. Only a save or a nightly run ends it.

**Not covered.** An agent that crashes before it hears of the cancellation. The change is then never listed as `cancelled`.

**Test.** `tests/core/test_change_verdicts.py`.
