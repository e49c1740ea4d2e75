# A deferred constraint never bound behind a later revision

**Found by** a model. Revision 1 committed with an offline neighbour deferred, and revision 2 was blocked. The neighbour returned, took the same channel, and was `solved`.

**Cause.** Only the saved revision got attempts, and the leader refused any vote below a refuted revision.

**Fix.** A repair extends the revision in force to the members that have returned (`core/agent/completion.py`), all together and then one by one. It follows from the stored state, so it also
repairs a store of 0.5.0. It skips a member that a proof names, or from which the saved revision withdraws a cell or consent.

**Failed attempt.** The leader first took every link of a vote for a completed one. That refused a participant's vote on a link that it still deferred (fault seed 8120000369).

**Test.** `tests/core/test_completion.py`.
