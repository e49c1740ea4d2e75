# Beside a held save, each save abandoned the search of the earlier ones

Found by the `limits` tester (a model), on real processes.

**Symptom.** With a save every 0.25 s, nothing came into force for 60 s.

**Cause.** A new variant replaced the attempt at the previous one. Only whole revisions kept their oldest attempt.

**Fix.** Variants follow the same rules (`remainder/scheduler.py`). The leader lets such a vote commit after a later refutation ([decision](../../decisions/remainder-attempts.md)).

**Test.** `test_variant_that_searches_longer_than_the_save_interval_commits` in `tests/core/test_remainder_attempts.py`.
