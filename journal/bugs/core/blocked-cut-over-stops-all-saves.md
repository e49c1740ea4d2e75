# A blocked cut-over keeps later saves out of force (open)

Found by the `guard` tester (a model), on real processes.

**Symptom.** A new private cell gets no channel while the neighbour in a conflict is offline. 0.7.0 has the bug too.

**Cause.** `find_new_marks` ends the observation of each held cell unless a proof uses its conflict, and a blocked attempt has no proof.

**Fix.** None was tried, for lack of time. A variant would have to keep the marks of a blocked unit, and the cut-over must still end when the neighbour returns.

**Test.** `test_save_commits_beside_a_blocked_cut_over` in `tests/core/test_held_independence.py`.
