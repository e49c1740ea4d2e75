# A neighbour's blocked save made a held save stop all later ones

Found by the `record` tester (a model), on real processes.

**Symptom.** An edit of a private cell waited for a member that was no neighbour.

**Cause.** The pending relaxation ended the refutation, and only a refuted revision had variants.

**Fix.** A proof that has waited for a neighbour for 4 s holds its unit too.

**Test.** `test_later_save_commits_while_a_held_one_waits_for_the_blocked_save_of_a_neighbour` in `tests/core/test_remainder_attempts.py`.
