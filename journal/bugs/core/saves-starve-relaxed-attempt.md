# Saves kept a blocked contradiction from being refuted

Found by the `limits` tester (a model), on real processes.

**Symptom.** Beside an offline member, one save a second left the change `blocked` for 60 s.

**Cause.** Each save ended the relaxed attempt, and only a blocked attempt at the latest revision started another.

**Fix.** The oldest relaxed attempt survives, and the outcome of an overtaken attempt counts for the saved revision.

**Test.** `test_blocked_contradiction_is_refuted_during_a_stream_of_saves` in `tests/core/test_remainder_attempts.py`.
