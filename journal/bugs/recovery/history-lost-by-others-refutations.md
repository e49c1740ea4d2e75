# Other operators' refutations erased an agent's history

Found by a model.

**Symptom.** After 1,001 refutations of an unrelated operator, all of an agent's four changes answered 404, and `watch`
skipped two.

**Cause.** A result needs its epoch's `refuted_count`. The agent and the leader each kept the last 2,000 changes of that
count.

**Fix.** The agent moves older changes to rows of 1,000, which it keeps as far back as its own history, up to 100 rows.
That cannot help an agent that was silent while the leader's 2,000 went by, so each log entry also has its epoch's
count. The epoch of every own change is then readable. If 0.5.0 wrote the entry and dropped the count, the result has
the lower bound that the entry shows. Other epochs whose count is gone still answer 404, because they may be skipped
numbers.

**Cost.** A trailing field in log entries and history rows, which 0.5.0 ignores. By calculation, up to 1.2 MB for an
agent, after 50,000 refutations.

**Test.** `tests/core/test_verdict_history.py`.
