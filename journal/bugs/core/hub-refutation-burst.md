# Refutations at one hub saturated the leader

**Found by** a model. 3,000 leaves asked for their hub's only channel at once. A member without neighbours then waited a median of 5 s for each change.

**Cause.** Three scans in the leader's step were quadratic: all proofs for each attempt, all pairs of attempts that share a hub, and all reports of the hub's `Sync` for each of its proofs.

**Fix.** The first and the last use an index. The second skips the areas that are too small to be merged.

**Result.** In one run of the model's script on a shared machine, that member's changes took a median of 0.05 s and at most 0.1 s. The refutations themselves stay slow: in a longer run, at a load of 20 to 30 on 32 cores, the last one took 614 s. That was not profiled.

**Test.** `tests/core/test_change_verdicts.py` covers the first scan.
