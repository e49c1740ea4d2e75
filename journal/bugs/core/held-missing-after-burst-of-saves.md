# After a burst of saves, `unsatisfiable` results had no `held`

Found by the `core` tester (a model), on real processes.

**Symptom.** 32 of 42 results did not say what they left out.

**Cause.** The agent kept the documents of 16 superseded revisions, and the leader refuted older ones.

**Fix.** It keeps each revision that a `Sync` with proofs has named, until the leader has heard of a later one.

**Test.** `test_every_refutation_of_a_burst_of_saves_names_the_held_entries` in `tests/core/test_remainder_attempts.py`.
