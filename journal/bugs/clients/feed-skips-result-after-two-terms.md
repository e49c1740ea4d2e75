# The feed skipped a result after two changes of leader

Found by a model.

**Symptom.** An agent that was stopped during two restarts of the coordinator reported `incomplete`, and `?after=` never
delivered that result.

**Cause.** Its history entry began at a number that a leader had skipped, and the feed read each entry only at its first
number.

**Fix.** The feed reads such an entry at its first decided epoch.

**Cost.** None.

**Test.** `test_feed_has_a_change_that_begins_at_a_skipped_number` in `tests/core/test_verdict_history.py`.
