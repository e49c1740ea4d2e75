# Past epochs listed a neighbour before it had deferred the member

**Found** by the simulator (fault seed 882125 at 0876090): an epoch was `incomplete` for a link that nothing had made unverified yet.

**Cause.** A member that returned after a failover added its whole present listing to all of that leader's epochs. That listing also has the neighbours that defer it.

**Fix.** The log entry names the neighbours that the rollback check found, each with the epoch that ends this listing (`LogEntry.confirmed_epochs`, formerly `join_epochs`). It costs nothing.

**Test.** `tests/core/test_past_listings.py`.
