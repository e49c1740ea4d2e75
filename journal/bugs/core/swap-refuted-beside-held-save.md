# A swap stayed refuted beside another held save

Found by earlier testers (models); it was a known issue of 0.7.0.

**Symptom.** Both halves were refuted, although they had a solution together.

**Cause.** Joint attempts used whole revisions, and only those that were not refuted.

**Fix.** A refuted member reports the variant that holds nothing for the proofs which a neighbour's save relaxes. The leader opens a joint attempt for a cycle of such variants, unless a proof holds on them.

**Test.** `test_swap_commits_beside_a_held_save` in `tests/core/test_blocking_limits.py`.
